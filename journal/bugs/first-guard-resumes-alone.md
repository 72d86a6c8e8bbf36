# The first guard of a grown cluster overruled the other two

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Its log was damaged or rolled back to before `member add`. With `--restored` it led alone, the healthy replicas yielded, and 2,501 bills became 307.
- **Cause.** The recovery trusted the membership in the intact prefix of the log.
- **Fix.** A recovering sole voter also consults `identity.json` and a fresh catalog. Guards introduce themselves to those that joined earlier, because a rolled-back directory has no record of them. A rollback that nothing reveals [stays open](undeclared-rollback.md).
- **Test.** `TestLogFromBeforeGrowthDoesNotResumeAlone`, `TestFirstGuardRecoversFromGuardsThatItsDiskDoesNotName`.
- **Cost.** A restored or moved sole guard waits 1 s before it resumes.
