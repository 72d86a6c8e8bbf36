# Other admin changes kept a guard replacement from finishing

- **Found by** the developer (a model) of the [fencing tokens](late-admin-change.md), which caused it.
- **Symptom.** While 64 clients created keys, the replacement of a guard ran into its timeout of 50 s. An independent tester (a model) also saw one waiting `member add` starve another.
- **Cause.** Every later admin change superseded the token of a membership change, which then began its steps again.
- **Fix.** The catalog keeps the latest token of each guard. A change that has begun yields only to a later change of the same guard.
- **Test.** `TestGuardIsReplacedDuringOtherAdminChanges`, `TestBegunMembershipChangeYieldsOnlyToALaterOneOfItsGuard`.
- **Cost.** One more field in catalog format 5.
