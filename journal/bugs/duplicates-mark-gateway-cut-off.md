# Duplicates on a killed worker made a healthy gateway count as cut off

- **Found by** an independent tester (a model) of the core.
- **Symptom.** One key was posted three times, and its worker was killed. Up to 9 of another tenant's 10 conforming streams then started after up to 1 s.
- **Cause.** Three failures of one ticket mark its gateway as cut off, and each holder's report of the same assignment counted as one.
- **Fix.** Each assignment counts once.
- **Cost.** None.
- **Test.** `TestDuplicatesOfOneFailedAssignmentMarkNoGatewayAsCutOff`.
