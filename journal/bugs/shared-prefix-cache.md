# Tenants shared a prefix cache and server-wide fields (open on Ollama)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** Cached-token counts and latency showed another tenant's prompt. Unknown fields, which can name sessions, peers or code, reached the server.
- **Cause.** The worker removed only the fields that it knew to be harmful.
- **Fix.** Only listed fields are forwarded. vLLM and SGLang get a `cache_salt` for each tenant; their source reads it, but they ran only as mocks. llama.cpp's cache is off. **Open:** Ollama's API has no such field: another tenant's copy of a 5 s prompt took 28 ms.
- **Tried on Ollama,** with a script and not in the worker. A one-token request after each prompt overwrites a cache slot. On an idle server, the copy then took its full 1.4 s.
  But a request cannot choose its slot: after two concurrent prompts with the same first words, three such requests left the copy at 12 to 18 ms, in 3 of 3 runs. Unloading the model clears every slot, but would let only one tenant run at a time.
- **Test.** `TestOnlyListedFieldsAreForwarded`, `TestEachTenantHasItsOwnCacheSalt`, `TestLlamaServerReusesNoOtherTenantsPrompt`. Expected to fail: `TestOllamaReusesNoOtherTenantsPrompt`.
- **Cost.** llama.cpp reads each chat's whole history again. Other fields need `--backend-extra-fields`.
