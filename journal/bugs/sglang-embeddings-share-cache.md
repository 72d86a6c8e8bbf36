# SGLang's embeddings shared one prefix cache

- **Found by** an independent tester (a model), from SGLang's source.
- **Symptom.** A second tenant reused all tokens of the first's input, which its latency showed.
- **Cause.** SGLang accepts `cache_salt` in an embedding and ignores it, and reports no `cached_tokens`, so the probe saw nothing.
- **Fix.** The worker refuses an embedding model on SGLang unless `/server_info` shows `disable_radix_cache`, or it has `--allow-shared-cache`.
- **Test.** `TestSGLangsEmbeddingsNeedADisabledRadixCache`, on a mock.
- **Cost.** Such deployments need one of the two flags, also for an encoder that would not use the cache: no page shows that.
