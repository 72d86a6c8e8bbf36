# A translated stream differed from its unary response

- **Found by** two independent testers (models): of the APIs, and of reports about other projects.
- **Symptom.** A repeated tool name made a second call with the same ID. Interleaved calls gave an invented `{}` and a billed error. A unary call without parameters had `""`, which failed the next turn.
  A streamed thinking block had no `signature_delta`, so the AI SDK dropped it from its tool loop.
- **Cause.** The translator allowed one open call, and completed items only while it wrote events. The schema validator joined calls by a rule of its own.
- **Fix.** `translation/toolcalls.go` joins calls for both, and tracks where their arguments end. Items that start before that wait in a queue. Both forms now take the same steps.
- **Rejected.** Holding all calls until the end of the stream: it is simpler, but a long call would miss its first-token deadline.
- **Test.** `TestStreamsAddUpToTheUnaryResponse`: 1,000 seeded outputs, split and interleaved at random, are accumulated as a client does, and sent back as the next turn.
- **Cost.** What follows a call with empty arguments waits for the end of the stream. Text after a call is an item of its own only in a stream.
