# A best-effort tenant's adapter blocked a contract's (partly open)

- **Found by** an independent tester (a model) who compared the product with its servers' source.
- **Symptom.** On a mock of vLLM with `--max-loras 1`, 16 of 20 conforming requests were late, by up to 6.8 s, beside idle slots.
- **Cause.** The server queues a request for a further adapter until all requests of another have ended. Workers counted only slots.
- **Fix.** The worker learns the limit: vLLM has it in the label `max_lora` of `vllm:lora_requests_info`, and SGLang in `/server_info`, where the base model and each pinned adapter count too. An unknown limit is no limit.
  An assured job waits for its `PreemptAfter`, and then preempts the adapter that loses least. No best-effort job starts beyond the limit beside it. The tester's script now has 0 of 20 late, and the slowest takes 0.39 s.
- **Cost.** Every best-effort job of that adapter on the worker ends: three for each conforming request in that script. Nothing changes on a worker without an assured job for an adapter.
- **Open.** Conforming jobs are never preempted, so two contracts' adapters on a server with room for one wait for each other. With more such adapters than the pool has room for, no scheduler can help.
  With fewer, the leader would have to place by adapter. An early rejection alone would mark the worker as slow for all jobs. The cases of [a later test](adapter-preemption-went-too-far.md) are open too.
- **Tests.** `TestBestEffortAdapterDelaysNoContractsAdapter`, which times a whole cluster, `TestAdapterLimitIsLearnedFromTheServer`, `worker/core/adapters_test.go`. Expected to fail: `TestConformingAdapterAvoidsAServerFullOfOtherContractsAdapters`.
