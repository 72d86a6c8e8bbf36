# Gateway pause fails withheld completions

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** A request without a key that ends while its gateway is paused for about 2.5 s or more fails with `gateway_lost`, unbilled, even if its stream delivers every token. 12 of 12 requests at 3 s, 11 of 12 at 2.6 s, none at 2.1 s. A regression of 05e0ceb.
- **Cause:** A paused gateway looks like a dead one, so a `StopOrphan` leads to `cancelWithheldJob`.
- **Also found by:** an independent tester (a model) of the core: 8 of 8 requests after a pause of 3 s, none after 1 s, and none on 0.3.0.
- **Fix:** A paused process's kernel still acknowledges the `Ping`. After 1.25 s without a frame the worker reads `TCP_INFO`, and fails the job only if retransmissions or window probes
  are unanswered too. Otherwise a running job continues and a completion stays withheld, so nothing is billed if the gateway then dies.
- **First version:** Streams filled the paused gateway's receive window, and the kernel's probes of it backed off. 5 s after its packets were then dropped, no ticket had ended.
  The worker now sets `TCP_RTO_MAX_MS` to 1 s on such a connection, and they end after 1.3 to 1.9 s.
- **Measured**, one run each: 12 of 12 requests complete after pauses of 3, 10 and 25 s. With the gateway's packets dropped, 12 of 12 fail unbilled after 2.5 s, as before; with a kill during the pause, after 0.2 s.
- **Cost:** Such jobs stay open until the gateway resumes or `request_timeout`, and a stopping worker waits for them up to `--shutdown-timeout`.
  Behind a TCP proxy, or with a full window before Linux 6.15, a failed machine looks paused until TCP notices. Its requests then fail late, but unbilled.
- **Open:** A paused virtual machine sends exactly what a failed one sends, so no worker can both wait for the first and fail the second within 3 s.
- **Test:** `TestWithheldCompletionSurvivesAPauseOfItsGateway`, `TestKeylessStreamsSurviveAPausedGateway`, `TestOnlyAPeerThatDropsPacketsStopsAcknowledging`.
  For the bounds: `TestProbeOfAFullWindowLimitsTheRetransmissionTimeout`, `TestShutdownTimeoutBoundsTheWaitForAPausedGateway`, `TestTimeoutReleasesTheOutputThatIsWithheldForAPausedGateway`.
  `TestWithheldCompletionSurvivesAPauseOfItsGatewaysMachine` and `TestKeylessJobFailsSoonAfterItsGatewayDiesBehindAProxy` are expected to fail.
