# A shard's leader stayed behind a relay, which blocked its resumption and membership changes

- **Found by:** an independent tester (a model) who reviewed the control relay.
- **Symptom:** With the link between the control leader and a shard's leader down, a shard that started with `--restored` admitted nothing, and `member add` had no result after 70 s.
- **Cause:** Both need a direct call between the two leaders. A stale catalog used to move the shard's leadership, but the relay keeps the catalog fresh.
- **Fix:** A shard's leader hands over once its link to the control leader has been silent in either direction for 1 s, while a current voter has one (`Router.HasControlLink`).
  Handovers to a faster or preferred voter never give up that link. For a voter whose disk lags, see `link-handover-alternates.md`.
- **Cost:** One handover for each such shard. A shard with no directly linked voter still waits for the link's repair before it resumes or changes its replicas, as it did without the relay.
- **Test:** `TestShardLeaderCutOffFromTheControlLeaderHandsOver` on processes; `TestLeadershipMovesOnlyTowardALinkToTheControlLeader`, `TestShortSilenceOfTheControlLinkMovesNoLeadership`
  and `TestControlLinkRequiresBothDirections`.
- **The test's setup:** It first used three guards, and waited for a shard that the control leader did not lead. On a busy machine that guard kept every shard, which is allowed, in 6 of 18 runs by an independent tester (a model).
  It now uses nine guards, so such a shard always exists; the assertion is the same. It passed 15 of 15 runs, and fails without the handover.
  A second tester (a model) found it as strict, and noted that under extreme overload unrelated elections can satisfy the assertion.
