# A guard that was added during a removal joined only some groups

- **Found by** an independent tester (a model) of backup and membership.
- **Symptom.** After an interrupted `member remove`, `member add` without `--groups` succeeded, and the guard voted in 5 of 8 shards.
- **Cause.** It joins the groups in which all other guards vote, and the other guard had already left three.
- **Fix.** The first step of a removal marks the guard as leaving, and such a guard does not count.
- **Test.** `TestUnfinishedRemovalDoesNotLimitTheGroupsOfAnAddition`.
- **Cost.** None known.
