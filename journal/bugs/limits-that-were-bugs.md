# Limits in the manual that were open bugs

- **Found by** a developer (a model), who compared the manual with that of 0.4.0 and with the promises, and each fix's remainder with the known issues.
- **Fix.** None: none has one of a few safe lines. The promises no longer have the first five as conditions, and each bug has a row and an expected-failure test.

| Bug | Its test showed | Attempt or proof |
|---|---|---|
| A contract's idle connection is closed within a minute | A request on it had no response | Both. 0.4.0 kept it and [ended streams unbilled](eviction-makes-streams-free.md); [some client must lose](open-admission-edges.md) |
| A timer frees a cancelled slot | Two requests in one slot; the test of a server that continues | [Proof](server-continues-after-close.md) |
| The log's order decides which requests conform | The arrival at 112 had no token; the test is restored | [Proof](../arrival-order.md) |
| Other weights under one name | Billed, after the list's `n_params` had changed | Proof for a fine-tuned copy, whose list is the same. Comparing the metadata was not built: nothing declares which are right |
| Commits take over a third of the deadline | 25 to 34% late with commits of 120 ms and floors at 10% (simulated) | Proof: P6 puts the commit before the start, and two thirds plus over a third exceed the deadline |
| Many contracts' bodies fill a gateway | 40 contracts with one second of their floors need 1.4 GB | Attempt: without the bound the gateway [exceeded its memory](gateway-memory-has-no-total.md) |
| Only the heaviest periods are checked | A `max_concurrency` that is refused alone was accepted beside a larger one of another period | Attempt: refusing such schedules [blocked every change](apply-checks-only-the-peak.md) |
| Revoked keys fill the catalog | No key could be added beside 230,000 revoked ones | Neither |
| Usage queries of different ranges time out | 702 of 800 failed in 30 s, and none of one range (one run, the guard's handler) | Neither |
| Another client spends an address's handshakes | The contract's next one was not preferred | Neither; [an argument](small-contract-takes-handshake-turns.md) |
| A result is served after its 410 | On processes, once its drained worker had returned | Attempt: it [loses a billed result](removed-worker-keeps-a-delivered-result-unavailable.md) |
| Metrics and stored results are open to whoever reaches them | On processes | Neither |
| A leader's fault at the peak | Its Go test was not run: it needs 32 cores. [Three runs](../tls-peak.md) of its first round kept P7, with stalls of up to 334 ms; [earlier ones](../leader-failure.md) had longer stalls | [Attempts](../stalling-leader.md); none for cold filters |

The other conditions in `docs/promises.md` are those of the promises as they were given, waivers that an operator sets, or assume clocks that track UTC.
A retention now restarts only after an outage of over 3 s, which is the fix of [credits for expired results](expired-results-are-credited.md).
