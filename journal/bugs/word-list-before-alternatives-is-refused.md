# A list of words before many alternatives is refused (open)

- **Found by** a reviewer (a model) of the [count of steps](pattern-check-omitted-steps.md).
- **Symptom.** `([a-z]{2,20} ?){1,50}` before a group of 50 codes gets 400 on llama.cpp and Ollama. With a vocabulary of single letters, such patterns take 0.07 to 0.6 s for 30 tokens.
- **Cause.** Each possible end of a word leads to each alternative, which exceeds `maxAmbiguousSteps`.
- **Measured.** Seconds for 30 tokens with 3,000 more tokens of 2 to 8 letters, and a `logit_bias` against the space and the codes. Sent directly, one run each, with three servers on three cores:

  | Words | Codes | llama.cpp | Ollama |
  |---|---|---|---|
  | `([a-z]{2,20} ?){1,50}` | 5 | 0.5 | 0.28 |
  | The same | 50 | 2.8 | 1.2 |
  | `([a-z]+ ?){1,50}` | 5 | 0.11 | 0.07 |
  | The same | 250 | 7.2 | 3.9 |
  | `([a-z]{1,30} *){1,5}` | 250 | 4.2 | 2.2 |
  | `([a-z]*){100}` | 500 | over 15 | over 15 |

- **Open.** No change was built. These patterns slow the thread of all slots in the same way as the last row, so a limit that admits them would let one tenant delay the others.
- **Test.** Expected to fail: `TestLlamaCppGetsAPatternForWordsOfAMinimumLength`.
