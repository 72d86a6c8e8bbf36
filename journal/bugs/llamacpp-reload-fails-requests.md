# Requests failed while llama.cpp reloaded its model

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** With `--sleep-idle-seconds` and a load of 20 s, a request got `worker_error` after 12 s.
- **Cause.** Only Ollama had a sign of a load, so the silence counted as a hang.
- **Fix.** A load shows as `/props` blocking while `/health` answers. Reading `is_sleeping` was tried first, but that page blocks.
- **Test.** `TestLlamaCppReloadIsNoHang`.
- **Cost.** A load that hangs is found only after 5 minutes, as on Ollama.
