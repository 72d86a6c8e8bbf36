# Joining a split embeddings response stalled the worker

- **Found by** an earlier tester's reproduction: responses of 138 MB beside small conforming requests.
- **Symptom.** Those requests took up to 0.17 to 0.54 s in seven runs, and three runs had over 1% late. Before embeddings were split, the longest took 0.04 s.
- **Cause.** Two changes together. A split response is joined from many blocks below `maxCopyBytes`, and `appendInSteps` copied such a block without a call. So the loop had no point of preemption, and a garbage collection probably waited for the whole join.
- **Fix.** Every copy goes through `appendStep`. The longest request took 0.03 s in six runs of six.
- **Test.** `TestJoinCopiesEachBlockInACallThatCanBePreempted` checks which function copies, not the time.
