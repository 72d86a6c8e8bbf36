# Short pauses and closed connections caused needless elections

- **Found by** an independent tester (a model) of the two changes in `../stalling-leader.md`. No release had them.
- **Symptom.** Bursts of three pauses of 25 to 40 ms moved the leadership, even if all guards shared them. Each handover limited that guard's reported rate for 30 s, so a later starved leader handed over late. Closing only the leader's outgoing connections forced an election.
- **Cause.** 120 ms of pauses counted as starvation. In shared pauses, a peer probably answered the ping before it recorded its own pause; that was not traced. The end of an incoming connection counted as a crash, so both followers suspected a live leader at once.
- **Fix.** Both changes are undone, and kept in `experiments/stalling-leader.patch`. Ordering the pong after the peer's sample would not help with a burst of the leader alone: after 120 ms it looks like the start of starvation. The second change had no proven gain.
- **Cost.** A starved leader hands over later again: a median of 263 ms instead of 179 without steal, and about 770 instead of 185 with 8 to 27%.
- **Test.** `TestRepeatedPausesCauseAHandoverAndOneDoesNot` again expects no handover after two pauses of 60 ms. No Go test covers the closed connections.

| New terms, on processes at 600 requests/s | With the changes: the tester's runs | With them, three clusters at once | Undone, three at once | Undone, alone |
|---|---|---|---|---|
| All guards pause together | 9 in 40 bursts, of this kind or the next | 1 in 26 | 0 in 25 | 0 in 32 |
| All processes pause together | | Not run | Not run | 0 in 33 |
| Each guard pauses independently | 6 | 3 in 76 | 0 in 76 | 0 in 96 |
| The leader's outgoing connections close | 14 in 14 | 11 in 10 | 1 in 6, with 69 late requests | 0 in 15 |
