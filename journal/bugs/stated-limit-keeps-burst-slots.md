# Requests with a generous `max_tokens` kept their burst slots

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Three contracts stated `max_tokens=2000`, and their outputs grew from 16 to 600 tokens. Another contract had 201 of 216 requests late.
- **Cause:** Only a job without `MaxTokens` was provisional. The others were judged by the mean output fraction, and kept slots beyond the share until they ended.
- **Fix:** A job beyond the share is provisional unless the time for its whole `MaxTokens` fits the deadline. Then 0 of 216 were late in three runs, but the slowest took 1.73 to 1.97 s of 2 s.
- **Cost:** Such a job can be preempted after its deadline, a stream included, even if the excess came from delayed outcomes or has ended since.
- **Test:** `TestJobBeyondTheShareHasDemoteAfterIfItsMaxTokensMayExceedTheDeadline`.
