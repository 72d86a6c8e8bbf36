# `apply` sold bursts that no schedule can serve

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** 40 contracts with default bursts, at 1.67 times their floors, burst at once. About half of their conforming requests were late.
- **Cause:** Nothing compared the sum of bursts with the slots and deadlines.
- **Fix:** `apply` computes the requests that can be due within each deadline, and refuses a change that creates or raises an excess over those that can start.
  The condition is necessary, not sufficient: it counts starts, because a stream needs only its first token, and it does not know a request's duration.
  It allows 25% over the declared capacity: without that it refused two shipped scenarios, whose workers are faster than they declare.
- **Open:** Bursts under the bound can still be late, and so can bursts after workers are lost (`TestSimultaneousBurstsMeetTheirDeadlines`).
  No scheduler can fix that test: 243 unary requests of about 100 ms arrive within 5 ms, and 64 slots complete about 192 in 300 ms. P1 requires admitting them all.
  `apply` cannot refuse only such files, because the same contracts and workers can meet every deadline if the requests take 50 ms.
- **Cost:** Some files that were accepted are refused.
- **Test:** `TestApplyRefusesBurstsThatNoScheduleCanServe`.
