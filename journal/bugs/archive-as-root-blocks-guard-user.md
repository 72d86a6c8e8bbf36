# `audit archive` as root stopped the archiving of the guard's user

- **Found by** an independent tester (a model) of the alerts and their runbooks.
- **Symptom.** After one run as root, `audit archive`, `audit prune` and `usage --archive` of the guard's user failed with `control-tail: permission denied`.
- **Cause.** The new files in the archive belonged to root. Only `prune` applied `atomicfile.InheritOwner`.
- **Fix.** It applies to everything inside an archive: segments, checkpoints, the control tail, the identity, the lock and the groups' directories. An archive directory that root creates stays root's.
- **Test.** `TestArchiveByRootKeepsTheOwnerOfTheArchive`, which needs root.
- **Cost.** Root's `archive` into another user's directory fails where root may not change owners, as `prune` does. Files that root left earlier need a `chown`.
