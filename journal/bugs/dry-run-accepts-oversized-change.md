# `apply --dry-run` accepted a file that `apply` refused

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 5,000 contracts with long names passed the dry run, and then exceeded the size limit of one change.
- **Cause.** Only the control leader's step planned the change and checked its size.
- **Fix.** The preview calls the same two functions.
- **Test.** `TestPreviewRefusesAChangeThatIsTooLargeToCommit`.
- **Cost.** None.
