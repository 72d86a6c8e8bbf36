# A blocked standard error stopped elections and heartbeats

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With one follower's log file on a frozen file system, the leader's death was a total outage. With the workers' logs frozen, a graceful restart of the guards expired them, and 132 to 221 of 300 in-floor requests got `capacity_shortfall`.
- **Cause:** Every node wrote its log lines synchronously, also under the replica's mutex and on the heartbeat's goroutine.
- **Fix:** Lines go to a queue of 4 MiB, which another goroutine writes (`cli/log_queue.go`). Beyond that they are dropped and counted. An exit waits a second for the queue.
- **Cost:** A kill, or a panic on another goroutine, can lose the lines of its last moment.
- **Test:** `TestBlockedLogOutputBlocksNoCallerAndLosesOnlyTheExcess`. With a synchronous writer its first line blocks.
