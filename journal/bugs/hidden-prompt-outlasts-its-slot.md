# A cancelled unary prompt outlasted its slot on Ollama

- **Found by** an existing test, once [unary requests stayed unary](rebuilt-unary-response.md).
- **Symptom.** The slot was free after 1.8 s, and the next request waited another 2.1 s.
- **Cause.** Without a first token to wait for, the worker estimated the prompt's time, linearly in its size.
- **Fix.** After that estimate, probes run in the slot until one is not delayed. The next request now takes under 10 ms.
- **Test.** `TestCancelledPromptKeepsItsSlotWhileOllamaReadsIt`.
- **Cost.** Other prompts can prolong the wait, up to three times `--hang-timeout`.
