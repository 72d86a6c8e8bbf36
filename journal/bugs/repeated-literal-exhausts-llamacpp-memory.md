# A repeated long literal made llama.cpp allocate 18,000 times its length

- **Found by** a developer (a model), while checking the [exemption for shorthand classes](word-list-with-shorthand-is-refused.md).
- **Symptom.** A pattern of 20,000 letters and `\.{1999}\d` was forwarded, and raised the server's peak memory from 69 MB to 429 MB. A schema may be 50 times as long.
- **Cause.** The converter repeats the whole literal before an escape, and the parser expands that before it fails at `\d`. Such a pattern is not rewritten, and the [limit of copies](many-bounds-stall-model-server.md) counted one character for each copy.
- **Fix.** Each character of such a literal counts toward that limit, so the pattern gets 400.
- **Cost.** None below 2 million repeated characters.
- **Test.** `TestRepetitionOfALongLiteralIsRefused`.
