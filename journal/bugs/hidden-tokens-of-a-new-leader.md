# A new leader let unary requests run past `max_request_tokens` unpreempted

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** After a start or a guard's restart, four unary chats far over their limit kept Ollama's slots, and 10 of 10 conforming requests of another contract failed.
- **Cause.** A worker judges hidden tokens by a time that the leader sends, and the leader sent none before 16 completions. Keeping unary requests unary hid the tokens of Ollama and vLLM too.
- **Fix.** Such a leader sends the contract's deadline. The worker also waits until its own measured time per token allows the limit to be reached, so that a long request within its limit keeps its slot.
- **Cost.** With `--cancel-delay` nothing is measured. Until 16 completions, a unary request without `max_tokens` is then preemptible after the deadline, even within `max_request_tokens`.
- **Test.** `TestRequestOverMaxRequestTokensLosesItsProtection/untrained_cost_model`, `TestJobIsPreemptedOnlyOverItsOutputLimit`.
