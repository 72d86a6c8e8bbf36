# After `restore acknowledge --force`, a retry can run again (open)

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** A restore loses a move, and its target is down. After `--force`, the source runs and bills the retries of the target's requests.
- **Cause.** Only the target's log has those request IDs, and the catalog does not name it as an owner.
- **Fix.** None. If the source was rolled back too, every reachable disk is as it would be without the move. Only refusing all tenants is safe, which is the default that `--force` overrides.
  If the source's log has the move, the tenant alone could be refused. That was not built: nothing bounds the target's windows, so a target that is lost for good would block the tenant.
- **Test.** `TestRetryOfASkippedShardsRequestDoesNotRunAgain`, which is expected to fail.
- **Cost.** None.
