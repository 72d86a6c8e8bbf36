# `worker drain --wait` returned while requests ran

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** At a change of a shard's leader, the command exited 0 with all of the worker's requests still running.
- **Cause.** A leader without a scheduler yet, or a timeout, reported no workers, and the status showed that as zero tickets.
- **Fix.** The count includes the committed ledger's assignments. It is marked incomplete unless every shard's leader has applied its log, has reported, and knows of the drain. The command waits for a complete zero.
- **Test.** `TestUnreportedAssignmentsAreNotZero`.
- **Cost.** A full status scans each shard's open tickets.
