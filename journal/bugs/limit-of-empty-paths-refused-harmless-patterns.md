# The limit of empty paths refused harmless patterns (partly open)

- **Found by** an independent tester (a model) of model servers. No release had this regression.
- **Symptom.** `^((.*)?\n?){1,10}$` and four similar patterns got 400. Sent directly, they take at most 0.12 s on llama.cpp and 0.66 s on Ollama.
- **Cause.** One [limit of 256 paths](empty-alternatives-stall-model-server.md) applied to both servers, but only Ollama's time grows with that count. Seconds for 30 tokens of a tiny model, one run each:

  | Paths of `^(.*\|.*){n}$` | 256 | 512 | 1,024 | 4,096 | 16,384 | 2^40 |
  |---|---|---|---|---|---|---|
  | llama.cpp | 0.02 | 0.02 | 0.02 | 0.04 | 0.03 | 0.25 |
  | Ollama | 0.05 | 0.11 | 0.19 | 0.71 | 2.38 | over 5 |

- **Fix.** On llama.cpp, a pattern of up to 128 bytes may have 32,767 paths; above that, the count saturates. A longer pattern could spell out thousands of terms, which llama.cpp does visit.
  For it and on Ollama, the limit is 512. A limit of 1,024 admitted no more of the five patterns, and let a loop with 45 overlapping alternatives take 2.3 s on Ollama, against 0.54 s at 256.
- **Cost.** That loop takes 1.6 s on Ollama at 512.
- **Test.** `TestLimitOfEmptyPathsDependsOnTheServer`.
- **Open.** On Ollama, four of the five stay refused. Their bounds are 5,184 to 28,672 paths, and other patterns take 2.4 s at 4,096. Admitting them by a count of steps [failed and was undone](higher-limit-of-empty-paths-slowed-ollama.md). Expected to fail: `TestOllamaGetsAPatternWithNestedOptionalTerms`.
