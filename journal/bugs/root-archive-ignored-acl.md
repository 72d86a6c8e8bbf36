# Root's archive gave a read-only group write access under an ACL

- **Found by** a reviewer (a model) of the [fix for group-writable archives](root-breaks-group-writable-archive.md). No release had this regression.
- **Symptom.** The archive directory belonged to root, with mode 0750 and an ACL that let one user write. After `audit archive` as root, the group could write all segments and subdirectories.
- **Cause.** With a POSIX ACL, the group bits of a mode are the ACL's mask. `atomicfile.InheritOwner` read them as the group's permissions.
- **Fix.** The new file first gets the directory's ACL, with no permissions for any entry that lacks `rwx`. The mode then sets only its mask. A file that inherits a default ACL keeps that, and stays within its mask, which a second reviewer found missing.
  The reviewer's script now finds no path that the group can write.
- **Cost.** Up to three more system calls for each file that root creates in such a directory. NFSv4 ACLs are not read, and were not tested.
- **Test.** `TestArchiveByRootGrantsNoMoreThanTheACL` and `TestArchiveByRootKeepsTheMaskOfADefaultACL`. They need root and POSIX ACLs.
