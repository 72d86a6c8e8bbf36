# `apply` sold bursts that no schedule can serve

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** 40 contracts with default bursts, at 1.67 times their floors, burst at once. About half of their conforming requests were late.
- **Cause:** Nothing compared the sum of bursts with the slots and deadlines.
- **Fix:** `apply` computes the requests that can be due within each deadline, and refuses a change that creates or raises an excess over those that can start.
  The condition is necessary, not sufficient: it counts starts, because a stream needs only its first token, and it does not know a request's duration.
  It allows 25% over the declared capacity: without that it refused two shipped scenarios, whose workers are faster than they declare.
- **Later:** Bursts under this bound were still late, so it [now counts ends](bursts-counted-by-their-starts.md).
- **Cost:** Some files that were accepted are refused.
- **Test:** `TestApplyRefusesBurstsThatNoScheduleCanServe`.
