# `result_lost` took seconds in a cluster of several cells

- **Symptom.** With two cells, a retry of a lost result waited 3.8 s in both runs if the other cell's gateway had just served that shard, and otherwise 0.06 s. After an election, every such retry waits for the first 6 s.
- **Cause.** A credit waits for each gateway to echo a barrier or to be silent for 5 s. A dormant session ignored replies, and an expired one got none.
- **Fix.** A dormant session wakes for a new barrier. The leader sends the barrier on the route of each expired session that it waits for, and as the answer to idle counts, which repeat each second. The gateway then echoes in an ordinary session, so the rule for a credit is unchanged. The same retries take 0.06 s.
- **Not built.** Idle counts could stand for the echo, since a dormant session delivers nothing. A delayed one could then hide a read that a previous leader had started, unless clocks ordered the two.
- **Cost.** Two batches from each such gateway. After an election the credit waits up to a second for the idle counts.
- **Test.** `TestBarrierWakesTheGatewayOfAnExpiredSession`, `TestNewLeaderAnswersIdleCountsUntilTheirGatewayHasEchoed`, `TestDormantSessionWakesToEchoABarrier`.
