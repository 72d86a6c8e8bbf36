# Long requests of a contract with a long deadline made other contracts late

- **Found by** an independent tester (a model) of the scheduler, on real clusters of 64 slots. The simulated scenarios had one deadline for all contracts, so they could show neither 1 nor 2.

| | Symptom | Cause | Fix | Late, before; after |
|---|---|---|---|---|
| 1, also in 0.4.0 | A contract of 10 s sends 80 requests of 4 s, and one of 300 ms is late for 3 s | A burst took others' idle slots if it ended in time for its *own* deadline | A long request must end in time for the model's shortest deadline | 92 of 1,000; 0 |
| 2 | Eight contracts of 2 s each send one long request with `n=8` | A wide request borrowed without a limit, and kept its slots for two thirds of its own deadline | If it would outlast a shorter deadline, it borrows only alone or in spare slots | 107 of 900; 0 |
| 3, a regression | After `apply` moves a floor, requests of 11 s take 16 to 21 s, of a deadline of 20 | The former contract's excess was protected for two thirds of the *waiting* request's deadline | For at most 2 s | 3 of 14; 0 of 15 |
| 4, a regression | With commits of 100 ms, a contract turns from 20 ms to 1.1 s requests with `max_tokens` | Long requests got the allowance for short ones in transit, and filled the workers' queues | Their allowance follows their own length | 27 of 1,600; 0 |

For 4, the allowance from before the regression was tried first. It left 4 of 1,600 late on the real cluster, and 10 of 1,181 in the simulation, against 95 before and none with the fix.

With a leader's kill as well, the new leader took those requests for an excess, and preempted 17 conforming ones. The same fix ended that, in two runs of two; it has no Go test of its own.

- **Cost.** Such long requests wait more. In the first script, 5 of the bursting contract's 110 were late, against 1. In the second, three wide requests waited 4 s, where four had been preempted.
- **Tests.** The three of `mixed_deadlines_test.go`, and `TestJobOfAnExcessTenantYieldsWithinAThirdOfALongDeadline`.

## Regressions of 1 and 2

An independent tester (a model) of the change put a nearly idle contract of 300 ms, with most of the capacity, beside small ones with longer deadlines.

- An accepted burst of 18 requests of 0.75 s ran 7 at a time, and 6 to 11 were late.
- One long wide request kept another tenant's short wide ones waiting for 4 to 10 s, beside 55 idle slots.

Both rules now apply only once the shard's assured requests need half of the slots (`TestLongJobsTakeHalfOfTheSlotsBesideAShorterDeadline`). Half is a choice, not a measured optimum.
The conflict remains: a protected request that outlasts the shortest deadline makes that contract late if it takes its slot, and can be late itself if it does not. Only `apply` could end it, by selling less.
Open on each side: a burst that needs over half of the slots, and one of requests that are not expected to be long. Those made 20 to 79 of 1,000 late just below the threshold, and 26 to 265 of 1,100 with a generous `max_tokens` after short outputs, on both builds.
The README has their tests; the simulation does not show the case at the threshold. All seven scripts of the fixed cases passed once on the final rule.

[The last check](../last-check.md) found two more, which 0.4.0 also has and the rule without the half had not. Each shard takes its own half, so bursts on two shards made 195 to 247 of 1,000 requests late.
And half is lent even if an idle contract's share exceeds the other half; when it resumed, about 2,150 of its 3,150 were late. Their tests count slots, since the simulated load did not show the first.
The code was frozen by then. Next to try: leave exactly the shares of the contracts with shorter deadlines, divided among the shards.
