# `audit prune` as root left files that the guard could not read

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The guard's user could take no backup. With umask 027, `usage` and every guard's `/readyz` failed too.
- **Cause.** The prune marker, `pruned-tickets` and `pruned-gateways` belonged to the user who pruned.
- **Fix.** Root gives them the directory's owner before it renames them.
- **Cost.** None.
- **Test.** `TestPruneByRootKeepsTheOwnerOfTheDataDirectory`, which needs root.
