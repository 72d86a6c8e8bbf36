# A rolling restart put the archive over 10 minutes behind

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 11 minutes after a request, `audit archive` copied no segment.
- **Cause.** A segment's age began when the process delivered its first entry, so a restart reset it. So did a late delivery to a follower that then led.
- **Fix.** Log entries have no time at that layer, so a new leader does not rely on the age: it seals 1 minute after the change of term at the latest. The usual age is now 9 minutes, so that the sum is 10. The delay keeps the seal and its snapshot out of the failover.
- **Test.** `TestSegmentIsSealedWithinTenMinutesThroughAChangeOfLeader`.
- **Cost.** At most one more segment for each change of leader, and a ninth more on a quiet shard.
