# A field that its server ignored was accepted and billed

- **Found by** three independent testers (models): of the APIs, of workers, and of reports about other projects.
- **Symptom.** Status 200 and a bill for a wrong answer. llama.cpp called another tool than the forced one. Ollama called a tool with `tool_choice: "none"`, returned one choice for `n: 3`,
  generated 201 tokens for `max_tokens: 0`, and reasoned with thinking disabled. So did templates whose switch is `thinking`.
- **Cause.** One list of forwarded fields served all servers, and each server silently ignores the fields that it does not know.
- **Fix.** `backend/serverfields.go` has the servers that obey each field. The worker sends an equivalent, removes a value that asks for nothing, or answers 400 with the field's name.
  The chat fields were compared with the request types in the source of vLLM, SGLang and Ollama 0.24. So were those of text completions. llama.cpp's named tool, `reasoning_effort` and `dimensions` were run on build 9222;
  its sampling fields, and the fields of embeddings on vLLM and SGLang, were not. The same mistake: later releases of vLLM ignore `guided_*` and `best_of`, and llama.cpp ignores `reasoning_effort` and `dimensions`.
- **Rejected.** Running `n` as parts on Ollama: each part is a further stream to cancel, which can cost Ollama a slot.
  Sending `budget_tokens` to vLLM as `thinking_token_budget`: it is only a target in Anthropic's API, which requires it, and vLLM needs a setting for it.
- **Corrected after a review** (by a model) against the real servers. The first version refused what 0.4.0 had mostly answered well: a required tool and `parallel_tool_calls: false` on Ollama, the hint `verbosity`, a `thinking` type that it
  did not know, and `dimensions` of the model's own size. The check of the output now enforces the first two. It also added template variables to `reasoning_effort: "none"` on vLLM, which refuses any with a Mistral tokenizer.
- **Test.** `TestIgnoredFieldIsReplacedByAnEquivalent`, `TestIgnoredFieldIsRefusedByName`, `TestThinkingSetsTheSwitchOfEveryTemplate`.
- **Cost.** A request with a field that had no effect, such as `top_k` on Ollama, now gets 400. The table must follow the servers; `--backend-extra-fields` overrides it. An unknown server gets every field.
