# The wait for a dead gateway can make a stream free (open)

- **Found by** an independent tester (a model) of the billing changes. It is a regression of [the wait for a closed session](link-reset-underbills-a-stream.md).
- **Symptom.** With a `request_timeout` of 8 s, a gateway was killed 0.3 s before the margin, and the worker was paused or cut off from the guards for the margin's last 0.3 s. The stream was free; `1efb8982` billed its prompt and 1 token.
  With a timeout of 1 s on busy cores, the kill alone made 4 of 40 streams free, and none of 40 at `1efb8982`.
- **Cause.** The worker waits for the closed session until seven eighths of the margin. The outcome has the rest to reach the leader: 125 ms at a timeout of 8 s, and 16 ms at 1 s. At the timeout, the leader fails the ticket unbilled.
- **State.** Open, and found after the release's code was final. No fix was tried. The wait stays, because without it one reset of a healthy gateway's link lowers the bill. A shorter wait trades the two bugs against each other.
  A full fix would give the leader a provisional bill before the wait, which needs a new message.
- **Test.** `TestStreamOfADeadGatewayIsBilledBeforeAShortPauseOfItsWorker`, expected to fail.
