# Small requests crashed llama.cpp and Ollama (partly open)

- **Found by** an independent tester (a model) of model servers; further inputs by the model that fixed the worker.
- **Symptom.** A pattern such as `^*$`, an empty prompt or `mirostat: 3` killed the server. Sent directly to llama.cpp, so did `^[z-a]$`, a `minimum` above the `maximum` and three kinds of `grammar`; a `minLength` above the `maxLength` got no answer in 4 s.
- **Cause.** These are the servers' defects, but the worker forwarded bodies unchecked.
- **Fix.** Such inputs get an unbilled 400. **Open:** each round of trials found more, so the list is incomplete. See [ambiguous patterns](ambiguous-pattern-stalls-llamacpp.md) and [unbounded grammars](unbounded-grammar-crashes-server.md).
- **Test.** `TestLlamaServerSurvivesFatalInputs`, `TestOllamaGetsNoFatalSchemaInAnySpelling`. Expected to fail: `TestAmbiguousRecursiveSchemaKeepsLlamaCppLive`.
- **Cost.** Some harmless schemas are refused. llama.cpp's `grammar` needs `--backend-extra-fields grammar`.
