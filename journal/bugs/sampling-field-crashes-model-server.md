# A sampling field beside a schema crashed llama.cpp and Ollama

- **Found by** an independent tester (a model) of clients; further values by the model that fixed the worker.
- **Symptom.** With a JSON schema, `repeat_penalty: 0` or `frequency_penalty: 3e38` aborted the server, and other tenants' streams failed. 300,000 `dry_sequence_breakers` stalled llama.cpp.
- **Cause.** The worker checked only `mirostat`, `ignore_eos` and `logit_bias`. The server aborts when it samples a token that its grammar has masked.
  Of 17 fields with 12 values each, sent directly to llama.cpp, 10 fields had a fatal value with a schema, and none without one.
- **Fix.** With constrained output, those fields must be within a range, or get an unbilled 400. A tiny temperature becomes 0 instead, because clients send one to mean 0.
  Tools with `tool_choice: "none"` no longer count as constrained output.
- **Cost.** At most 128 sequence breakers. The tiny model needs 8 ms for 256; no real vocabulary was measured.
- **Test.** `TestLlamaServerSurvivesSamplingFieldsBesideASchema`, `TestOllamaGetsNoFatalSamplingField`.
- **Related.** No range excludes the overflow of the DRY penalty: `dry-penalty-crashes-llama-cpp.md`.
