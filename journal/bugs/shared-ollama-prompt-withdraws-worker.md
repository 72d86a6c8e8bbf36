# A long prompt withdraws the other workers of its Ollama (open for a first long stall)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** During a prompt of 50 s on one worker, the other was withdrawn 5 times. With batches above 10 s, its assured requests failed.
- **Cause.** A worker allows time only for its own prompts. Ollama has no counters, so another worker's prompt looks like a hung engine whose runner still answers health checks.
- **Tried and undone.** The worker allowed `--load-timeout` for any silence while the runner answered. A prompt of 53 s then withdrew no worker. But every Ollama with a hung engine or without a usable slot,
  shared or not, would keep its capacity for 2 minutes instead of seconds. That is worse than a bug that one worker for each Ollama avoids.
- **Fix.** Ollama serves other requests between batches, and those lengthen gradually: probes took 0.2, 1.2, 2.2, 1.8, 3.6, 5.5, 7.3, 9.3, 14.9 and 15.4 s. So for `--hang-timeout` after a stall that ended with output,
  the worker allows three times that stall, at most 30 s. A hang without an earlier stall is found as fast as before.
- **Measured** on Ollama 0.24, with one request after another beside an outside prompt of about 67 s. Before, one request failed and the rest got `capacity_shortfall` (one run). Afterwards, 23 of 23 succeeded (two runs).
- **Cost.** A hang just after a stall is found up to 30 s later. A worker that first waits late in a prompt, or for a first batch above 6 s, has no earlier stall and is still withdrawn: its inputs equal those of a hang.
- **Test.** `TestOllamaMayStallForLongerOnlyAfterAnEarlierStall`. Expected to fail: `TestPromptOfAnotherWorkerOnTheSameOllamaIsNoHang`.
