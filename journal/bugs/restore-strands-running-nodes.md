# After the guards were replaced, a restore stopped all gateways and workers

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Every request got 503 after the restore, and the capacity stayed 0.
- **Cause.** A node restarts itself for a new epoch with its first arguments, and so dialed only the replaced guards.
- **Fix.** It passes the guards that it has discovered to the new process, in the environment.
- **Test.** `TestRunningNodesKeepDiscoveredGuardsThroughRestores`.
- **Cost.** None known.
