# A server that cancels slowly was measured as never cancelling

- **Found by:** `TestCancelDelayIsMeasured`, which failed once on a busy machine.
- **Symptom:** A server that frees a slot 400 ms after a close was declared with `cancel_delay=never`, so the pool lent fewer slots than it could.
- **Cause:** The measurement compares the delay with the time that the closed request would have needed to end. It took the time of a token from the stream that wrote last. If the replacement's first two tokens arrived in one read, that time was near 0.
- **Fix:** The time of a token is that of the stream with the most tokens.
- **Cost:** None known.
- **Test:** `TestCancelDelayIsMeasuredWhenFirstTokensArriveTogether`, which failed 5 of 5 runs without the fix.
