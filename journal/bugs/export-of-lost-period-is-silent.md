# An export of a period that a restore had lost was empty and silent

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `audit export --request-id` with that range printed nothing for a completed request, and exited with 0.
- **Cause.** Only `usage` and `report` compared their range with the restores. The `restore` record is after the range.
- **Fix.** An export with `--to` fails after its output. One without prints the same message and succeeds, because the released manual continues an export past a restore with `--from`.
  A first version failed that too, and was silent with `--after`; an independent tester (a model) of the fix found both.
- **Cost.** A script that exports such a range must accept exit status 1.
- **Test.** `TestExportOfALostPeriodFails`, `TestPeriodThatARestoreLostIsNotFinal`.
