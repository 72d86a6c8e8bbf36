# A stream without events is slow to preempt on llama.cpp (open)

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** Beside best-effort output of incomplete UTF-8, 3 of 60 conforming requests missed 300 ms, by up to 0.7 s.
- **Cause.** The server writes no event for such tokens, so it notices a close only at its poll after 1 s.
- **Fix.** None was tried. The API has no other way to stop a slot. Declaring a cancel delay of 1 s, as `--cancel-delay 1s` does, would end most lending beside short deadlines.
- **Test.** Expected to fail: `TestSilentStreamOfLlamaCppStopsWithinTheCancelDelay`.
