# A renewed certificate was ignored after one failed read

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `mv` and then `chown`, a gateway kept its old certificate, and refused every request once that expired.
- **Cause.** The files' sizes and times were recorded before the read, so a failed read was not repeated until they changed.
- **Fix.** They are recorded only after a successful read.
- **Test.** `TestFailedReloadIsRepeatedWithoutAChangeOfTheFiles`.
- **Cost.** While the files are invalid, each handshake reads them.
