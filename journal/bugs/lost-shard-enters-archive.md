# A lost shard's replica entered a new archive

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** After a rollback to before `shard add`, an archive that was started before `restore acknowledge` received the lost shard. It then refused the next shard with that ID as a corrupt log.
- **Cause.** Since [an earlier fix](early-rollback-moves-shard-aside.md), the replica stays until the acknowledgement, and `SplitGroups` counted a group that the catalog lacks as hosted.
- **Fix.** It applies the guard's own rule, `IsLostShard`: the catalog lacks the shard, and the replica was created in an earlier epoch. A shard that was just added has the current epoch, so it is archived.
  `backup` is unchanged and still copies the replica: a second restore may need it, and `restore` drops a shard that its catalog lacks.
- **Test.** `TestArchiveOmitsALostShardAndAcceptsItsSuccessor`.
- **Cost.** A few directory listings for each group and pass.
