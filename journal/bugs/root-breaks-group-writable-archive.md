# `audit archive` as root breaks a group-writable archive

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The archive directory belonged to root and the guard's group, with mode 2770. After one `audit archive` as root, `audit archive`, `audit prune` and `usage --archive` of the guard's user failed with `control-tail: permission denied`. It showed in 2 of 2 runs, and not in a control without root.
- **Cause.** `atomicfile.InheritOwner` does nothing for a directory of root, so `control-tail` becomes root's, with mode 0600.
- **Fix.** In a group-writable directory of root, root's new files and directories get that group, with the owner's permissions. A `control-tail` that root replaces
  also keeps its owner, for a directory to which the guard's user has access in another way.
- **Cost.** The group can read the audit files that root writes there. If access is not by owner, group or [ACL](root-archive-ignored-acl.md), the files that root adds are still its own.
- **Test.** `TestArchiveByRootKeepsAGroupWritableArchiveReadable`, `TestArchiveByRootKeepsTheOwnerOfAReplacedFile`, `TestArchiveByRootGrantsNothingToAReadOnlyGroup`. They need root.
