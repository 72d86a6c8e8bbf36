# A starved leader did not hand over to a follower that had recovered

- **Found by:** an independent tester (a model) of [the fixes for a starved shard](flood-on-a-starved-shard.md), one of which caused it. No release has it.
- **Symptom:** All guards starve for 1 s, and a second later only the leader. 143 to 4,803 of 14,330 requests were then late, against 0 to 81 before.
- **Cause:** The followers reported their lowest speed of the last 3 s, although they no longer lost any time.
- **Fix:** A guard drops its earlier speeds once it loses less than a quarter of a 300 ms period. In alternated runs of the tester's scenario, 0, 0 and 0 requests of that phase were late, against 97, 0 and 564.
- **Limit:** A follower that still loses a quarter of its time, as with heavy steal, reports its lowest speed for 3 s.
- **Test:** `TestStarvedLeaderHandsOverToAFollowerThatHasJustRecovered`. `TestEquallyStoppedGuardsRarelyHandOver` passes unchanged.
