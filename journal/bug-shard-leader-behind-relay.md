# A shard's leader stayed behind a relay, which blocked its resumption and membership changes

- **Found by:** an independent tester (a model) who reviewed the control relay.
- **Symptom:** With the link between the control leader and a shard's leader down, a shard that started with `--restored` admitted nothing, and `member add` had no result after 70 s.
- **Cause:** Both need a direct call between the two leaders. A stale catalog used to move the shard's leadership, but the relay keeps the catalog fresh.
- **Fix:** A shard's leader hands over once its link to the control leader has been silent in either direction for 1 s, while a current voter has one (`Router.HasControlLink`).
  Handovers to a faster or preferred voter never give up that link. For a voter whose disk lags, see `bug-link-handover-alternates.md`.
- **Cost:** One handover for each such shard. A shard with no directly linked voter still waits for the link's repair before it resumes or changes its replicas, as it did without the relay.
- **Test:** `TestShardLeaderCutOffFromTheControlLeaderHandsOver` on processes; `TestLeadershipMovesOnlyTowardALinkToTheControlLeader`, `TestShortSilenceOfTheControlLinkMovesNoLeadership`
  and `TestControlLinkRequiresBothDirections`.
