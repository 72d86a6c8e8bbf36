# A repeated `shard remove` left the records on two voters

- **Found by:** an independent tester (a model) of the operator's procedures.
- **Symptom:** The guard that was receiving the records crashed, and the command was repeated. It exited with 0, and that guard never voted. After the loss of one disk, the former tenants' keys and `usage` failed.
- **Cause:** The plan counted the catalog's hosts as voters, omitted one that was down from those that must vote first, and turned off the leader's own check of the count.
- **Fix:** The command refuses while a guard that takes the records is down. With an even count of hosts it leaves the leader's check on, which sees the real voters, also under two concurrent commands.
  At its end it promotes any replica of a removed shard that does not vote, which repairs a cluster that is already in this state.
- **Cost:** The command needs those guards to be up.
- **Test:** `TestRecordsStayWhileAGuardThatTakesThemIsDown`.
