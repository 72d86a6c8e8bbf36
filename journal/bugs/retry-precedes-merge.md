# After `restore acknowledge --force`, a retry ran again

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** A restore lost a move, and its target was down. After `--force`, the source ran and billed the retries of the target's requests.
- **Cause.** Only the target's log has those request IDs, and the catalog does not name it as an owner.
- **Fix.** When the control group resumes from copied data, the catalog lists every shard as unmerged. A shard's merge, which precedes its first entry, removes it.
  While one is listed, the other shards answer `guard_unavailable` to each request, lookup and cancellation whose ID they do not have and it may have.
  They still serve their own duplicates, requests without a key, later tenants, and IDs dated more than an hour after the resumption, which the lost history cannot have admitted.
  No tenant can be exempt: if the source was rolled back too, every reachable disk is as it would be without the move.
- **Test.** `TestRetryOfASkippedShardsRequestDoesNotRunAgain`, `TestUnmergedShardMayHaveOnlyRequestIDsOfTheLostHistory`.
  `TestLateMergeKeepsTheRequestsOfBothShards` now dates its UUIDv7 an hour ahead instead of a minute, because the latter is refused.
- **Cost.** Catalog change 9. With a shard lost for good, each restore or move of the control group refuses new UUIDv7s and ULIDs for an hour, and other keys for `request_id_retention`.
