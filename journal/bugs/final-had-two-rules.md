# `final` had two rules, and each was wrong

- **Found by:** an independent tester (a model) of the operator's procedures, and a review (by a model) of the documents.
- **Symptom:** `usage` called a range without `--to`, or with one up to 7 s ahead, final, and its bill then grew. After a lossless move of the guards' directories, `GET /v1/usage` never again called an earlier range final.
- **Cause:** The command exempted those bounds. The gateway had only the catalog's latest restore, so it distrusted everything before that.
- **Fix:** Both call `isRangeFinal`: cluster time is 7 s past the end, no ticket is open, and no restore has lost a part. The replica that sums a tenant's range reads the restores from its control log, as the command does,
  and names its epoch, so that a gateway ignores the word of one that lacks a restore.
- **Cost:** A script that asks for a range up to now waits 7 s for `final`. `bench` and the black-box check had used `final` without an end to mean "no open ticket and no lost data", and now test those two fields.
- **Test:** `TestRangeThatClusterTimeHasNotReachedIsNotFinal`, `TestPeriodThatARestoreLostIsNotFinal`.
