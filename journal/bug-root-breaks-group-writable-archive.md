# `audit archive` as root breaks a group-writable archive

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The archive directory belonged to root and the guard's group, with mode 2770. After one `audit archive` as root, `audit archive`, `audit prune` and `usage --archive` of the guard's user failed with `control-tail: permission denied`. It showed in 2 of 2 runs, and not in a control without root.
- **Cause.** `atomicfile.InheritOwner` does nothing for a directory of root, so `control-tail` becomes root's, with mode 0600.
- **Fix.** Open. No fix was attempted.
- **Test.** `TestArchiveByRootKeepsAGroupWritableArchiveReadable`, an expected failure that needs root. It checks the file's group and mode.
