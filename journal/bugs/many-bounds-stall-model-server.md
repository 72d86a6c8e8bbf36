# Many large bounds stalled the model server

- **Found by** a reviewer (a model) of the pattern check.
- **Symptom.** A pattern with 3,000 of `(a{1,1999}b)` was accepted, and took about 5 s on llama.cpp and on Ollama. With 200 it took 0.3 s. With 4,000, a contracted tenant got a timeout and 503; it now gets only 200.
- **Cause.** The check bounded the grammar's text, but the server's parser builds a rule for each copy of a repetition. Lengths and counts of items are repetitions too.
- **Fix.** A request whose expanded bounds sum to over 2 million gets 400.
- **Cost.** That refuses 1,001 strings with a `maxLength` of 1,999. The limit leaves room for large sets of tools, so a schema just below it still delays the other slots.
- **Test.** `TestSchemaWithTooManyCopiesIsRefused`.
