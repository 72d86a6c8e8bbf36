# Tenants shared a prefix cache and server-wide fields (open on Ollama)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** Cached-token counts and latency showed another tenant's prompt. Unknown fields, which can name sessions, peers or code, reached the server.
- **Cause.** The worker removed only the fields that it knew to be harmful.
- **Fix.** Only listed fields are forwarded. vLLM and SGLang get a `cache_salt` for each tenant; their source reads it, but they ran only as mocks. llama.cpp's cache is off. **Open:** Ollama's API has no such field: another tenant's copy of a 5 s prompt took 28 ms.
- **Test.** `TestOnlyListedFieldsAreForwarded`, `TestEachTenantHasItsOwnCacheSalt`, `TestLlamaServerReusesNoOtherTenantsPrompt`. Expected to fail: `TestOllamaReusesNoOtherTenantsPrompt`.
- **Cost.** llama.cpp reads each chat's whole history again. Other fields need `--backend-extra-fields`.
