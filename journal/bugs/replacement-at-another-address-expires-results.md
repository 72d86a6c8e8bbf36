# A replacement at another address reports its predecessor's results as expired

- **Found by** a developer (a model), while fixing [the case of a shared directory](superseded-worker-keeps-its-results.md).
- **Symptom.** A worker was paused until a replacement with another `--data-dir` had its name. Its billed results got the final `result_expired`, and were served once it had the name again.
- **Cause.** A gateway took the answer of any later registration of the name as proof, although another process may hold the result.
- **Fix.** The catalog records the last registration before a change of address. Until its retention has passed, a gateway answers `result_unavailable` if the worker lacks a result of that registration or an earlier one.
- **Cost.** Catalog format 10. After a restart at a new address, results that are really gone are `result_unavailable` for `--result-retention` and 10 s. A registration at the same address still counts as proof that the earlier process is gone, unless its lock is in the directory.
- **Test.** `TestReplacementAtAnotherAddressCannotExpireAResult`, `TestFormat9HasNoRemotePredecessor`.
