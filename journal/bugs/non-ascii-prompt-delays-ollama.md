# A best-effort prompt of emoji made contracts late on Ollama

- **Found by** an independent tester (a model) of clients.
- **Symptom.** Beside about 900 emoji, conforming requests took up to 2.9 s with a deadline of 2 s, and 0.2 s beside as many ASCII characters. The test model has a token for each byte.
- **Cause.** The guard limits a best-effort prompt by the gateway's count, which has a token for 6 characters, and by a time that was measured on 6 bytes for each token.
- **Tried.** A gateway that weighted each character by its UTF-8 bytes refused 3 of 3 such prompts. That count is also the lower bound for `max_request_tokens` and for estimated bills,
  where doubling it for Cyrillic text could take requests out of their contract.
- **Fix.** The gateway also sends `MultibyteTokens`: what a count of the decoded UTF-8 bytes adds. Only the limit of best-effort prompts and the worker's estimates of a prompt's time use it.
  The body's size cannot replace it, because that includes escapes and media. The field is part of protocol 6, shard entry 5 and ledger snapshot 4.
  The tester's case went from 8 of 20 late requests to 3 of 3 refused prompts, and its ASCII control is still served.
- **Cost.** On Ollama, a best-effort prompt that shares a worker may have as many bytes as an ASCII one: as few as half as many Cyrillic characters, or a third as many Thai ones. The limit for ASCII and CJK is unchanged.
- **Test.** `TestOllamaGetsNoLongBestEffortPromptBeyondASCII`, `TestMultibyteTextCountsForPrefillButNotForContractLimit`, `TestMultibyteTextCountsTowardThePromptLimit`.
