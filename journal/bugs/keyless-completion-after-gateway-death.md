# A keyless request that completed just after its gateway's death was billed

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A gateway was killed while 10 keyless requests had 0.6 s left. All were billed, although no client had an ID with which to fetch them.
- **Cause.** `StopOrphan` follows the expiry of the gateway's session. The worker applied it only to a running job, and answered with the completion otherwise.
- **Tried and undone.** The worker remembered the only connection of a keyless completion, and answered `gateway_lost` if that was closed or silent for 1.25 s.
  An independent tester (a model) of billing showed three worse bugs:
  - After one reset of that connection, 5 of 5 delivered streams on a live gateway failed, unbilled.
  - The answer took two more `Stop`s, so a stopping worker exited first: 1 to 3 of 14 delivered streams failed as `worker_lost`.
  - After a partition of 5 s, 8 of 8 waiting clients got 502, and their outputs kept a drained worker from exiting.
- **Fix.** That attempt changed an outcome which a gateway might have. The worker now decides before it sends one. If the gateway's connection is closed, or has carried
  no frame from it for 250 ms, the completion is withheld: the job frees its slots, counts as running, and the gateway gets a `Ping`. Any frame, a reconnection, a duplicate,
  or a `Stop` that shows a live holder publishes it. `StopOrphan` fails it like a running job, and drops its output.
  A first version also failed it after 3 s without the leader. That was removed, because the `Ping` can wait longer on a slow link.
- **Measured**, one run each on real processes. Billed after a kill: 10 of 10 before, none after. With the gateway's packets dropped too: 12 of 12 before, none after.
  All 12 requests complete through 7 s without the link to the worker, without the guards or with all guards paused, and through a gateway's pause of 1.9 s.
  The scripts of the first two regressions pass, and the drained worker exits in 0.9 s.
- **Cost.** A keyless request of over 250 ms ends one round trip later if its link is quiet. The 8 clients of a gateway that is cut off from all nodes for 5 s get 502, unbilled,
  as those of running jobs do: no node can tell that gateway from a dead one within the 3 s. The leader also counted a withheld job's slots as used (`withheld-jobs-kept-their-slots.md`).
- **Open.** A gateway can die after its last frame and before its response. No protocol closes that: the bill must commit before the response is written.
  The 250 ms were removed later: every keyless completion now waits for a frame (`keyless-completion-at-the-start-of-a-pause.md`).
- **Test.** `TestKeylessJobThatCompletesAfterItsGatewayDiedIsNotBilled`, `TestKeylessJobOfASilentGatewayIsNotBilled`, `TestWithheldCompletionReachesAWaitingClient`.
  For the regressions: `TestOrphanWhoseResultWasSentIsBilled`, `TestCompletionOfAnOrphanIsReportedWithoutAnotherStop`. `TestKeylessJobWhoseGatewayDiesAfterItsConfirmationIsNotBilled` is expected to fail.
