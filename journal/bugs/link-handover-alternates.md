# A shard's leadership alternated with a follower whose disk stalled

- **Found by:** an independent tester (a model) of the fix of `shard-leader-behind-relay.md`.
- **Symptom:** A leader without a link to the control leader handed over to a voter whose disk stalled, and got the leadership back, every 2.6 s: 28 of 1,300 conforming requests were late. If that voter lagged throughout, the handover failed each second, and the healthy voter was never tried.
- **Cause:** The leader always chose the first linked voter.
- **Fix:** Each attempt takes the next linked voter, and the interval doubles, up to 64 s, once all have been tried. In one run of each case, none of 1,300 was late, and the healthy voter took over.
- **Cost:** If every linked voter has a stalling disk, the leadership still changes about once a minute, and a voter that recovers can wait as long for it.
- **Test:** `TestUndoneLinkHandoverTriesTheNextVoterAndBacksOff`.
