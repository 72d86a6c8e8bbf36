# `restore --replace` never resumed from backups of different times

- **Found by** an independent tester (a model) of backup and membership.
- **Symptom.** Each guard restored its own backup, and they started seconds apart. One listed the replaced guard again, and the cluster waited for it.
- **Cause.** A guard without a leader fetches its peers' catalogs. It took the higher version of a later backup as proof of the resumption, and deleted the replacement.
- **Fix.** The replacement also applies to later catalogs, and is deleted only when a running leader has updated the guard's own.
- **Test.** `TestReplacementSurvivesThePeersLaterBackup`.
- **Cost.** None known.
