# A guard that was added during another addition joined no group

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `member add` without `--groups` succeeded, and the guard voted in only some groups, or in none.
- **Cause.** It joins the groups in which all other guards vote, and a guard that was only registered votes in none.
- **Fix.** The catalog marks a guard as joining until its addition has finished, and such a guard does not count.
- **Test.** `TestUnfinishedAdditionDoesNotLimitTheGroupsOfAnother`.
- **Cost.** One more commit for each addition.
