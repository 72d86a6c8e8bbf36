# Tenants share llama.cpp's prefix cache for embeddings (open)

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** With last-token pooling, an input took 14 to 20 ms if another tenant had just sent it, and otherwise 312 to 491 ms.
- **Cause.** The server's embeddings reuse a slot's tokens whatever the request says.
- **Tried.** On `/v1/embeddings` and `/embeddings`, a repeated input took 7 to 10 ms instead of over 320 ms with each of `cache_prompt`, `id_slot`, `n_cache_reuse` and `lora`. So it did with `--no-cache-prompt`; adding `--cache-ram 0 --slot-prompt-similarity 0` only delayed that until the slot's next turn.
  A script, not the worker, overwrote all four slots after each embedding, with one-token completions that name `id_slot`. A later copy then took its full 510 ms or more. But one that arrived during the input's last batch got its slot first, and ended 7 to 11 ms after it, against 493 to 559 ms for another text (4 trials each).
  Closing that gap would let only one tenant run at a time, so a contract would wait for any other's request.
- **Test.** Expected to fail: `TestLlamaServerReusesNoOtherTenantsEmbeddingInput`.
