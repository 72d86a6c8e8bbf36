# The single archiver omitted the shards that its guard does not host

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom.** With 6 guards and 2 shards, `audit archive` on guard-1 did not mention shard-1, and `audit verify --archive` exited with status 0.
- **Cause.** The deployment ran one archiver, because writers of one archive had no lock. It named only shards that had moved away.
  `verify` treated an absent shard like a replica that does not answer.
- **Fix.** Writers lock `archive.lock`, and the deployment runs an archiver on every guard that hosts a shard. `archive` names each shard that it skips.
  Without `--data-dir`, `verify` fails if the archives lack a running shard that their own control log names.
- **Cost.** A paused archiver that holds the lock blocks the others. The archive's file system needs locks across machines; only a local one was tested.
- **Limit.** `verify` does not judge how recent an archived shard is. A query whose range passes the shard's end does.
- **Tests.** `TestArchiveWithoutAShardFailsVerification`, `TestConcurrentArchiversCopyEachSegmentOnce`.
