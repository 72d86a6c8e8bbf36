# A worker that started on saturated cores lent no slot

- **Found by** `TestEveryServer`, in two of three full test runs beside other load.
- **Symptom.** Best-effort requests got 429 from an idle pool. With 24 clusters on 2 cores, 23 of 48 workers measured a cancel delay of 80 to 515 ms, where 75 ms was allowed.
- **Cause.** The delay was the longest of four trials. A disturbed measurement was repeated whole, so it needed four fast trials in a row, while about half were slow.
- **Tried.** Discarding only the trials in which all streams were silent: 38 of 96 runs still failed, because saturated cores slow every token, and no gap stands out.
- **Fix.** A timer of the agent shows saturated cores. A slow trial is then repeated by itself, as after a silence, and every fourth such trial adds one that must count.
  After 6 s without a trial that counts, or 20 s in all, a slow one counts. A slow trial without a sign of a stall needs a second. All this precedes the worker's first job. 240 of 240 runs passed.
  Beside 60 busy loops on 2 cores, with only the limit of 20 s, 12 servers with a delay of 200 ms got 206 to 348 ms, and 12 that never cancel got `never`.
- **Cost.** A slow server starts one trial later, and on saturated cores at least 6 s later. If the cores stay saturated, preemptions can take longer than the declared delay.
- **Test.** `TestWorkerThatStartedOnSaturatedCoresLendsIdleSlots`, `TestTrialSeriesDiscardsOnlyDisturbedTrials`, `TestSlowTrialOnSaturatedCoresIsRepeatedAndThenCounts`.
- **Open.** An overload that outlasts these limits still gives too long a delay, as up to 32 busy clusters on 2 cores did. A later measurement was not built: if the server really is slow, a tenant's request would wait for the closed trials.
  Expected to fail: `TestCancelDelayIsMeasuredAgainAfterALongOverload`.
