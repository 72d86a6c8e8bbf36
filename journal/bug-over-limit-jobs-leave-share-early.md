# Unary requests over `max_request_tokens` held every slot

- **Found by** an independent tester (a model) of [an earlier fix](bug-long-prompt-counted-as-output.md).
- **Symptom.** On a mock of Ollama, one contract's unary chats with a cached prompt of 600 words and no `max_tokens` held every slot for 11 s. 28 of 40 requests of another contract were late, by up to 6 s.
- **Cause.** The worker allows for a prompt in every slot before it preempts a job with hidden tokens. The guard did not, so it freed the contract's share early, and assigned more jobs that the worker could not preempt.
- **Fix.** The guard adds the same time before it counts the job as best-effort.
- **Cost.** Such a job fills its own contract's share for that much longer.
- **Open.** 2 of 40 are still late, by up to 0.4 s, as before the earlier fix. A preempted job keeps its slot for the estimated time of its prompt, because the worker cannot see that the prompt was cached. Relying on probes alone for every prompt would risk more requests on the server than `--slots`, and was not tried.
- **Test.** `TestJobStaysInItsShareUntilItsWorkerCanPreemptIt`; for the open part, `TestCachedPromptDoesNotHoldAClosedSlot`, which is expected to fail.
