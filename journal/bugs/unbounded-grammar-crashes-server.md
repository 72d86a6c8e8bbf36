# A short schema with a long grammar crashed Ollama and llama.cpp

- **Found by** an independent tester (a model) of [an earlier fix](ordinary-schema-crashes-ollama.md); further inputs by the model that fixed the worker.
- **Symptom.** Ollama's runner crashed on a grammar of over 132 times its schema's length, and on a long one under the key `Schema`. A recursive `$ref` in `allOf`, or `minimum: 1e16`, reached the server.
- **Cause.** The padding was a fixed multiple of the schema, although nested lists of types make a grammar grow exponentially. The worker also read keys unlike the servers:
  Ollama ignores their case, and llama.cpp takes the last of a repeated key.
- **Fix.** The worker walks a schema as the converter does, and adds up an upper bound of the grammar's length. It refuses a schema above the limit, and pads one for Ollama only as far as that bound needs.
  It decodes `response_format` with the decoder that Ollama uses. Both servers then served 256 of 256 generated schemas of ordinary keywords; 84 were padded.
- **Cost.** A grammar somewhat below the limit can be refused. So is the exact range of an int64, which llama.cpp refuses itself, and on whose rounded spelling it loops.
- **Test.** `TestOllamaServesALongGrammarInAnySpelling`, `TestOllamaGetsNoSchemaWithAnUnboundedGrammar`, `TestLlamaServerSurvivesSchemasWithUnboundedGrammars`, `TestLlamaCppInputIsCheckedByTheLastOfRepeatedKeys`.
- **Regression.** An independent tester (a model) of this fix showed that the worker refused 66 integers with bounds of 16 digits for Ollama. It counted about n² alternatives for a bound of n digits, where the rule has about n²/2. 100 now pass (`TestOllamaServesASchemaWithManyWideIntegers`).
