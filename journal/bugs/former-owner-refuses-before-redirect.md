# An unmerged shard kept a moved tenant from its results on a healthy shard

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The control voters moved while an empty shard was down. Lookups and retries of a moved tenant's completed keys got 503.
- **Cause.** The former owner is asked first, and since the fix of retry-precedes-merge.md it refused an ID that it lacked instead of redirecting it.
- **Fix.** Only the last owner of the route refuses.
- **Test.** `TestFormerOwnerRedirectsDespiteAnUnmergedShard`.
- **Cost.** None.
