# Verdicts on the unexplained observations

The original records are gone, so no verdict here proves what happened in those runs. The new runs used 3 shared cores.
`experiments/collapse.yaml` is `corvane.yaml` at a twentieth of its rate, with starved gateways and guards, two kills of workers, and many clients that leave.
It ran once in plaintext, once with TLS and twice over HTTP/2 on the unchanged product, with about 135,000 requests each.

| Observation | Verdict | Evidence |
|---|---|---|
| Silent tickets in collapsed runs | **Reproduced; no loss.** The client stopped asking | 1, 345 and 1,364 in three of the four runs. Each had its outcome in the audit log, and its client's last attempt ended when the drain did, or later. The rule stays strict, and its text now shows both facts |
| A cancellation billed without received content | **Unknown** | No run had an `undelivered_bill`. Over HTTP/2, completions without a key were billed in the same situation (next row) |
| A collapsed run failed P6 | **Unknown for that run. A collapse does break P6:** [a reset behind a full window](bugs/reset-behind-a-full-window-is-billed.md) | 971 and 456 wrong bills over HTTP/2; none over HTTP/1.1. `corvane.yaml` uses HTTP/1.1 and keys, so this was not its cause. The wrong credit that was inferred for it did not recur in 1,172 credits |
| One violation of P8 in a collapsed, void TLS run | **Reproduced without a learner's fault, so it shows nothing about P8** | A collapsed TLS run had a healthy learner throughout. With a hang written into its record for the last 5 s, the checker reported one violation: a p50 of 1,997 ms against 969. The rule compares seconds, and a backlog grows. P8's verdict is `void` in such a run |
| `guard_unavailable` after 1.1 to 1.3 s as outages ended | **Not reproduced in an outage; unknown.** A gateway without CPU time does answer late | With the new rule, none of 1,827 such answers in `majority-lost.yaml` and `gateways-cut-off.yaml` was late. With half of each core taken, the two had 4 late decisions. A gateway with a tenth of its time had 14,518, beyond the generators' lag. The original runs had saturated cores |
| Missed floors in a zone's loss with 4 to 8 cells | **Unknown.** The symptom also occurs on one clock, so [the clocks' offset](bugs/clock-offset-gives-false-missed-floors.md) is not the only possible cause | `test/faults/testdata/zone-returns.yaml` missed 11, 1 and 3 floors in three of six losses, in a valid run. All were `guard_unavailable` from healthy gateways within 1.1 s of the zone's *return*, when 11 processes start on the 3 cores. In the first, three shards changed their leaders. [The cores were saturated](bugs/returning-zone-on-saturated-cores.md); separate machines would not share it. A run at five times that rate saturated the cores, and was void |
| A false shortfall in stress seed 2985 | **Unknown** | That seed now passes, since the simulated traffic has changed. [Its kind](bugs/guard-faults-expire-healthy-workers.md) is a known issue |
| A stall of 1.2 s on four shards; 3 missed floors with busy guards; 11 to 12% shed in phases with faults | **Unknown; not run again** | The first two had 93% busy cores or busy guards, where late and missed floors are known issues. The third breaks no promise |
| A worker whose link drops large packets stays live | Reproduced earlier; the README's known issues have what remains | Not run again |
| Tickets of a stopped worker failed finally without running | Explained earlier; no promise is broken | [Leads](unreproduced-leads.md#leads-of-the-scheduler-that-were-tried): freeing those IDs could run a request twice. Not run again |
| Decision IDs failed their check under overload | Explained earlier; no loss | [The gaps](decision-id-gaps.md) are admissions whose gateways had given up. Not run again |

## New leads

The black-box check ran once with 35% of 3 cores taken, beside a compilation. Besides P7, it failed two rules:

- 3 of 1,627 tickets ended over 5 s after a loss. The two that it printed never started, and failed with `gateway_lost` about 8.7 s after their gateway's kill; a worker's pause began 2.5 s after that kill. That was [an error of the checker](bugs/resolution-rule-blamed-other-faults.md).
- 5 of 741 retries got 429 `overloaded` instead of their tickets. That may be the known issue of a full queue of key lookups.

`TestFloodAboveAFloorMissesNoFloorOnASlowShard` failed P1 in 2 of 2 runs on these 3 cores. The build from before this work missed 12 floors in each of two runs of its scenario there, at a peak steal of 22 and 6%.
