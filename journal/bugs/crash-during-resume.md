# A crash during a resumption left a group without a leader

- **Found by** an independent tester (a model) of recovery.
- **Symptom.** One guard was a voter of the new epoch, and the others waited for a leader that could not be elected.
- **Cause.** The resuming replica repeats its announcement only while it knows the chosen log, which a restart cleared.
- **Fix.** The chosen log is [on disk](restart-after-resume-elects-old-disk.md), and the resumption is announced only once it is durable.
- **Test.** `TestCrashDuringResumeKeepsTheBestLog`.
- **Cost.** The announcement waits for one write.
