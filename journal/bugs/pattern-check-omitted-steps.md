# The pattern check omitted the work between two characters

- **Found by** a reviewer (a model) of the [limit of empty paths](limit-of-empty-paths-refused-harmless-patterns.md).
- **Symptom.** These patterns were accepted. Seconds for 30 tokens of a tiny model, sent directly, one run each:

  | Pattern | llama.cpp | Ollama |
  |---|---|---|
  | `(.?){100}`, for comparison | 0.36 | 0.37 |
  | The same with 30 nested groups | 1.8 | 1.5 |
  | The same with 62 | 4.0 | 2.6 |
  | `([a-z]*){0,100}` and a list of 500 numbers | 3.4 | over 6 |
  | 500 empty alternatives between two of `(.?){50}` | 0.33 | over 6 |
  | `.` with 100,000 of `{1}` | crash | 500 |

  Through a cluster, one best-effort request of each of the last three kinds gave a contracted tenant only timeouts or 503. It now gets only 200.
- **Cause.** The check bounded transitions and empty paths separately, but the time grows with their product and with the rules on each path.
  It counted no transition from an ambiguous term into one with other characters. It bounded the depth of groups, but each quantifier also nests a rule.
- **Fix.** It also estimates the steps of the ambiguous parts: at most 65,536, and on Ollama 131,072 with each path counted. A term may have 4 quantifiers.
  On Ollama, a pattern of up to 128 bytes could also exceed 512 paths if all its steps were within that limit. That part [was undone](higher-limit-of-empty-paths-slowed-ollama.md).
- **Cost.** Of 407 patterns from libraries and testers, none is newly refused. Of 27,000 random ones, 4 are, on Ollama only, and that part accepted 108 more there. The slowest of 60 of those took 0.71 s.
  The estimate is not tight: those 4 took under 0.5 s, and the accepted `^(.*){50}(|){3}(.*){49}$` takes 1.6 s on Ollama.
  The check takes twice as long, about 0.8 s for a pattern of 1 MB, outside the event loop.
- **Test.** `TestRepetitionOfDeeplyNestedGroupsIsRefused`, `TestManyAlternativesAfterAnAmbiguousTermAreRefused`, `TestChainOfQuantifiersKeepsLlamaCppLive`.
