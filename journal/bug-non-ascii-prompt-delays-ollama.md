# A best-effort prompt of emoji makes contracts late on Ollama (open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** Beside about 900 emoji, conforming requests took up to 2.9 s with a deadline of 2 s, and 0.2 s beside as many ASCII characters. The test model has a token for each byte.
- **Cause.** The guard limits a best-effort prompt by the gateway's count, which has a token for 6 characters, and by a time that was measured on 6 bytes for each token.
- **Tried.** A gateway that weighted each character by its UTF-8 bytes refused 3 of 3 such prompts. That count is also the lower bound for `max_request_tokens` and for estimated bills,
  where doubling it for Cyrillic text could take requests out of their contract.
- **Fix.** None yet. The guard needs the text's decoded bytes. The body's size cannot replace them, because it includes escapes and media.
- **Test.** Expected to fail: `TestOllamaGetsNoLongBestEffortPromptBeyondASCII`.
