# A long prompt withdraws the other workers of its Ollama (open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** During a prompt of 50 s on one worker, the other was withdrawn 5 times. With batches above 10 s, its assured requests failed.
- **Cause.** A worker allows time only for its own prompts. Ollama has no counters, so another worker's prompt looks like a hung engine whose runner still answers health checks.
- **Tried and undone.** The worker allowed `--load-timeout` for any silence while the runner answered. A prompt of 53 s then withdrew no worker. But every Ollama with a hung engine or without a usable slot,
  shared or not, would keep its capacity for 2 minutes instead of seconds. That is worse than a bug that one worker for each Ollama avoids.
- **Test.** Expected to fail: `TestPromptOfAnotherWorkerOnTheSameOllamaIsNoHang`.
