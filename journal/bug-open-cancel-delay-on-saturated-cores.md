# A worker that starts on saturated cores lends no slot (open)

- **Found by** `TestEveryServer`, in a full test run beside other load.
- **Symptom.** Best-effort requests got 429 from an idle pool. With 24 clusters on 2 cores, 16 of 72 workers measured a cancel delay of 79 to 329 ms, where 75 ms was allowed.
- **Cause.** The delay is measured when the server becomes healthy. Repeating a disturbed measurement does not help while the load lasts.
- **Fix.** None was tried. It needs another measurement later, and that takes every slot of a live worker.
- **Test.** `TestWorkerThatStartedOnSaturatedCoresLendsIdleSlots` runs only on request, and makes no load of its own: it failed 18 of 48 runs with 24 copies at once on 2 cores.
  `TestEveryServer` failed with these symptoms in two of three full runs beside other load. Running it apart from the package's other tests was undone, because that only hid the bug.
