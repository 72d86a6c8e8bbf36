# `status` said that a serving shard had no leader

- **Found by** an independent tester (a model) who reviewed the control relay.
- **Symptom.** The guard that answered had no direct link to the shard's replicas. Every request was served.
- **Cause.** No answer was taken for no leader.
- **Fix.** The problem now says that no replica answers, and that the leader is unknown. The replicas are still listed as `down`.
- **Cost.** None.
- **Test.** `TestGroupThatDoesNotAnswerIsNotCalledLeaderless`.
