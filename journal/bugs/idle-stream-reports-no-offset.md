# A stream's last burst is never reported (open)

- **Found by** an independent tester (a model) of the billing changes.
- **Symptom.** A stream delivered 1,000 tokens in a burst, and was then idle. Its gateway was killed about 4 s later, and `output_too_large` ended it. The bill had 1 token.
  The README had said that only the output from up to 1 s before such a fault is unbilled.
- **Cause.** The [periodic offset](paused-gateway-underbills-a-stream.md) has no timer. `deliverChunk` sends it with the first chunk after each interval, so nothing reports the chunks of the last one.
- **State.** Open, and found after the release's code was final. No fix was tried. One needs a timer for each stream with unreported bytes.
- **Test.** `TestIdleStreamReportsItsLastOffset`, expected to fail.
