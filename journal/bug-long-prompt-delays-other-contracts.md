# A long conforming prompt delays other contracts on llama.cpp and Ollama (open)

- **Found by** measurements on real servers; it was a known defect.
- **Symptom.** Beside one long prompt, another contract's short requests took up to 8.9 s on llama.cpp and 2.9 s on Ollama, with a deadline of 0.5 s.
- **Cause.** Both servers read a prompt before they serve their other slots, and a conforming request is never preempted.
- **Fix.** None was attempted. The scheduler would have to reserve a whole worker for such a prompt. Until then, `max_request_tokens` bounds it.
- **Measured.** Sent directly to Ollama beside a prompt of 600 words, one-token requests took up to 2 s with the default `num_batch` of 512, and at first 20 to 50 ms with 32.
  So the delay is that of the server's batches, and on a single worker no order of the requests avoids it.
- **Test.** Expected to fail: `TestLongConformingPromptDelaysNoOtherContract`.
