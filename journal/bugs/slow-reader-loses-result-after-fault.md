# A slow reader lost its billed response after a reset or a restart

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A client read 8.5 MB steadily for longer than `--result-retention`. After a 0.2 s reset of the worker's link, or a graceful restart, its response was cut and had expired.
- **Cause:** Only a registered reader kept an expired output. A gateway registered again only once its client had room, and a saved result kept its passed expiry.
- **Fix:** A gateway restates its reader at once on each new link. The retention restarts when a reader loses its session, or its result is saved.
  A second independent tester (a model) showed two more losses: when the gateway itself ended the transfer, and after two restarts and a reset. The retention now
  restarts after every unfinished transfer, and the catalog keeps a worker's last 8 IDs whatever their age.
- **Cost:** A result whose transfer was interrupted is kept for up to one more retention.
- **Test:** `TestStalledClientIsRestatedOnceOnANewLink`, `TestRetentionRestartsWhenASlowReaderLosesItsSession`, `TestSlowReaderContinuesOnTheNextProcess`,
  `TestRetentionRestartsWhenAGatewayEndsAnUnfinishedTransfer`, `TestLatestPredecessorsOutlastTheirRetention`.
