# Unary requests over `max_request_tokens` held every slot

- **Found by** an independent tester (a model) of [an earlier fix](long-prompt-counted-as-output.md).
- **Symptom.** On a mock of Ollama, one contract's unary chats with a cached prompt of 600 words and no `max_tokens` held every slot for 11 s. 28 of 40 requests of another contract were late, by up to 6 s.
- **Cause.** The worker allows for a prompt in every slot before it preempts a job with hidden tokens. The guard did not, so it freed the contract's share early, and assigned more jobs that the worker could not preempt.
- **Fix.** The guard adds the same time before it counts the job as best-effort.
- **Cost.** Such a job fills its own contract's share for that much longer.
- **Open.** 2 of 40 are still late, by up to 0.4 s, as before the earlier fix. A preempted job keeps its slot for the estimated time of its prompt, because the worker cannot see that the prompt was cached.
  Freeing the slot at the first probe below 50 ms was tried with a script on Ollama 0.24, after closing an uncached prompt of 600 words. With `num_batch` 512 it was right in every run.
  With 32 or 8, where a batch is short, as on faster hardware, probes ran between the batches: in 6 of 6 runs the slot would have been freed after at most 40 ms, while the prompt ran for 1.7 to 4.4 s.
  That would exceed `--slots`, so the estimate stays.
- **Test.** `TestJobStaysInItsShareUntilItsWorkerCanPreemptIt`; for the open part, `TestCachedPromptDoesNotHoldAClosedSlot`, which is expected to fail.
- **Why no rule can decide it.** Ollama has no counters, and answers a closed request with nothing. So the worker sees only probes, and the runs above show that those are as fast during a prompt with short batches as after a cached one.
  A rule that frees the slot in one case frees it in the other, which breaks P3.
