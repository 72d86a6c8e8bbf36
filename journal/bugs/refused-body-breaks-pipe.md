# A refused large body broke the connection before its response

- **Found by** an independent tester (a model) of clients.
- **Symptom.** A client that sent 20 to 31 MiB before it read got a broken pipe instead of 413 or 401. nginx took that for a failed gateway, so a few such requests without a valid key gave every tenant 502 for 10 s.
- **Cause.** The gateway discarded at most 16 MiB, for at most 1 s, although bodies of 32 MiB are allowed and forwarded.
- **Fix.** It discards up to 64 MiB, while input arrives and within the read timeout. nginx no longer runs out of gateways (nginx-disables-all-gateways.md).
- **Test.** `TestClientThatSendsAWholeRefusedBodyGetsTheResponse`.
- **Cost.** More discarded input, within the account's byte rate.
