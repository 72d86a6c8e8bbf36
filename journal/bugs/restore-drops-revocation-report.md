# A restore dropped a gateway's revocations if they were many, and never got those of certificates

- **Found by** an independent tester (a model) of the operator's tools, and for certificates the author of the restore.
- **Symptom.** With over 13,600 keys revoked since the backup, none was revoked again. A revoked certificate was always valid again.
- **Cause.** The report became one change, which exceeded the limit, and a refused command is confirmed. The report had no certificates.
- **Fix.** The leader repeats the command, with 128 KB each time, and confirms only the last. From cluster version 1 the report has the revoked certificates.
  Their times count up to an hour after the resumption, so a false report cannot lock a name out for good.
- **Cost.** During an unacknowledged restore, a gateway's certificate can revoke other certificates, as it could keys and tokens.
- **Test.** `TestGatewayRepeatsEveryRevocationThatARestoreHasLost`.
- **Open.** Without a surviving gateway, nothing knows the lost revocations. Suspending certificates like keys would disconnect the guards themselves.
  `TestOldCopyDeclaredMovedRevivesNoKey` is expected to fail.
  - **No fix keeps `--moved`.** Copy all directories after a shutdown. In one history the originals never run again. In another they run, revoke a key and are destroyed. Guards that start from the copies on new machines have the same files and messages in both,
    so they revive the key in the second, or treat the first as a restore. Only the flag separates the histories, and in the second it is false. On the same machines the watermarks already overrule it.
  - **Built and undone** (`experiments/moved-as-restored.patch`): `--moved` on a copy declares a restore. The cluster of a correct move then did not serve within 60 s (`TestCopiedDevClusterResumesOnlyIfDeclaredMoved`), nor that of the marked test.
    Every migration would suspend all keys and tokens, and leave its bills without `final`.
  - Refusing the flag once it is unneeded would keep it out of manifests, but stop a guard that restarts just after the move. It was not built.
