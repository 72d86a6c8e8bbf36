# A stream got status 200 before its first token

- **Found by** an independent tester (a model) of clients.
- **Symptom.** A model server's 400 after a role event or a comment reached the client as 200 with an error event, and its retry as 400.
- **Cause.** Any event started the response.
- **Fix.** The worker holds up to 64 KiB of events without content until the first token or the completion. A failure drops them.
- **Test.** `TestNoEventIsSentBeforeTheFirstToken`.
- **Cost.** A server's keep-alive comments do not reach the client before the first token.
