# A slow learner delayed a request twice

- **Found by** an independent tester (a model) of floors.
- **Symptom.** With a budget of 20 ms and a learner that answers in 17 ms, the median response took 30.7 ms longer.
- **Cause.** The step that commits an outcome also waited for the proposals of other requests.
- **Fix.** During a learner call, a step of only outcomes runs every 2 ms. An outcome names its assignment, so it is valid ahead of its batch, and has no effect when the batch follows.
  Such a step uses the waiting batch's archive generation, and so releases no request ID that the batch needs. The tester's script now measures 15.8 ms.
- **Cost.** More log entries while a learner takes over 2 ms. Nothing changes with the default budget.
- **Test.** `TestOutcomeDoesNotWaitForTheLearner`.
- **Open.** An outcome can still wait 2 ms, which is a second default budget. A build with a step every 0.1 ms still added 2.4 ms for a learner of 1.3 ms, against 2.9 ms
  (one run each in which the learner was not avoided, on a busy machine), so it was not kept. Each busy former shard of a moved tenant adds its own wait:
  an attempt cannot overtake the others of its session, and no shard knows what another has spent. `TestSlowLearnerDelaysNoRequestBeyondItsBudget` now has that case, and adds 24 to 26 ms.
