# A unary response repeated its prefill, or lost generated text

- **Found by** an independent tester (a model) of the APIs.
- **Symptom.** On llama.cpp, a prefill of two blocks, or its reasoning, came back as output. With `--no-prefill-assistant`, an answer lost its start if that equalled the prefill.
- **Cause.** The worker guessed how the server renders a prefill, and that it does, and removed that prefix.
- **Fix.** For a translated unary request that ends with an assistant's message, the worker reads llama.cpp's stream, which keeps the echo apart, and builds the response from it. The guess is deleted.
- **Nearby.** SGLang's source continues a prefill only if it is a string, and answered one of several blocks in a new turn. Its blocks are now joined (`TestPrefillOfSeveralBlocksIsOneString`).
- **Rejected.** Learning the behaviour by a probe: the rendering depends on the template, the parser and the blocks.
- **Test.** `TestUnaryMessageAfterAPrefillEqualsItsStream`, on the real server with and without that flag.
- **Cost.** Such a request is parsed for each token, and closes its connection.
