# A long conforming prompt delays other contracts on llama.cpp and Ollama (open)

- **Found by** measurements on real servers; it was a known defect.
- **Symptom.** Beside one long prompt, another contract's short requests took up to 8.9 s on llama.cpp and 2.9 s on Ollama, with a deadline of 0.5 s.
- **Cause.** Both servers read a prompt before they serve their other slots, and a conforming request is never preempted.
- **Fix.** None. The scheduler would have to reserve a whole worker for such a prompt. Until then, `max_request_tokens` bounds it.
- **Measured.** Sent directly to Ollama beside a prompt of 600 words, one-token requests took up to 2 s with the default `num_batch` of 512, and at first 20 to 50 ms with 32.
  So the delay is that of the server's batches, and on a single worker no order of the requests avoids it.
- **Tried,** with a script and not in the worker. A text prompt was sent as prefixes that grow by 64 characters, so that the server's cache keeps each step short. The longest wait of one other client fell from 2.3 to 0.05 s on llama.cpp,
  and from 1.3 to 0.16 s on Ollama, while the prompt took 1.7 and 1.4 times as long. With three other clients, 1 of 3 runs on each server still had a wait of 1.5 or 0.8 s, probably because a request took the slot between two steps.
  It also needs llama.cpp's prefix cache, which is [off to isolate tenants](shared-prefix-cache.md). Chats were not tried.
- **Test.** Expected to fail: `TestLongConformingPromptDelaysNoOtherContract`.
