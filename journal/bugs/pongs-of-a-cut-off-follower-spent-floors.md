# A follower's pongs made a gateway that got no tickets use floors

- **Found by:** an independent tester (a model) of [the fixes for a starved shard](flood-on-a-starved-shard.md), one of which caused it. No release has it.
- **Symptom:** A gateway and one follower stop receiving from the other guards, but can still send. The gateway used floors for 690 ms, against 35 ms before, while its clients got `guard_unavailable`.
- **Cause:** `isRouteSilent` took any guard's frame as proof that a ticket could arrive on another route. That follower answers pings, but hears no leader. Its pongs also kept `isolationTimeout` from expiring, so the bound of 250 ms that the journal stated did not hold.
- **Fix:** That exception is undone. The tester's script then gave 28 and 32 ms, against 694 ms, within the README's 45 ms.
- **Cost:** In-floor attempts again wait for the pong of a stopped leader. That showed in no test with the host's steal only, and was not measured singly with more.
- **Test:** `TestInFloorAttemptWaitsForItsRouteAlthoughAnotherGuardAnswers`. It replaces the test that required the exception.
