# Overload at the leader: a gate for each contract, and the leader's credit

Figures are measured unless they say "simulated". `credit-and-weights.md` and `bugs/overloaded-shard.md` have the earlier designs.

## The problem

Every attempt of a contract went to the leader until the leader stated that the window's floor was full, so a flood delayed that statement without bound.
Credit that acknowledgements earned kept a queue of about 40 ms. `FindDecided` scanned a gateway's unconfirmed decisions for each attempt out of order.
Three guards on one busy core missed 10 to 17 floors when four contracts of 100/s sent 48,000/s, and none without that flood.

## Resources between a gateway and a guard

| Resource | Its one queue | Its one controller |
|---|---|---|
| The gateway's processor | The sockets | `lifecycle/headroom.go`, from the wait in them |
| The leader's time for requests that may be in-floor | A gate for each contract and window | `floor_gate.go`, from the answers |
| Its time for other attempts | `pending.bestEffort`, at most 0.4 s | `shard/credit.go`, from the median queueing delay |
| Its time for lookups | `pending.lookups` and `queries` | The same credit, four lookups for an attempt |
| One gateway's link or relay | The same lists | That session's delay above the median, at twice the target. Packet loss scales the grant |
| The leader's sockets, inbox, steps, log and followers | None that stands: all are in the round trip. `InboxLimits.MaxItems` is a last bound | The same credit |
| Outcomes, releases, settlements and counts | First in each batch, and without credit | None: admissions bound them |

## The gate

| Option | Result |
|---|---|
| A fixed window from the floor and the gateway's share, widened by each duplicate | Not built: a flood of duplicates would pass whole |
| Held requests take the credit before best-effort ones | Kept. Duplicates and bursts on a leader with room need no rule. A flood of duplicates then left best-effort 3 of 200 requests/s, so it goes first in every fourth batch (simulated) |
| The whole burst on every gateway | A flood's onset on 12 gateways caused elections, and a p99 of 4 s (simulated). Now three times the gateway's share |
| Double the window while the floor fills too slowly | A floor of 5,000 at once got 3,609 at a round trip of 120 ms. The gate now computes what the timeout needs |
| Oldest first | A flooding contract's conforming requests waited up to 250 to 450 ms; newest first, 110 to 200 (simulated, with other changes). It applies only once more are held than the floor can take |
| Widen with each conforming admission, always | **Wrong.** Newest first makes most admissions conforming. At 450,000/s the leader's inbox took 40 ms |

## The first credit

It was replaced: see [standing-queues.md](standing-queues.md), which also has the later changes of the gate. The results and costs below are those of the first design.

| Option | Result |
|---|---|
| 64 for each idle gateway | A flood's onset on 12 gateways added up to 240 ms; with 8, 110 ms (simulated) |
| Only a target, without any baseline | Not built: a slow disk would refuse all best-effort work for ever. So one estimate remains, the shortest round trip, and it rises only at the least credit |
| A target of 1.5 times the delay at the least credit | Shed 80% or more on disks of 15 to 80 ms, since their mean is twice their minimum (simulated). Now 3 times the shortest |
| That estimate, also while the leader is busy | **Wrong.** The gates' own queue could pass for a slow path |
| Doubling in each round trip | Overshot: a p99 of 130 to 140 ms, against about 90 at a factor of 1.4 (simulated) |
| That factor alone, on 5 cores at twice a sixth of Corvane | A sawtooth from 16 to 800, two handovers, 46 missed floors and 73% on time (one void run). With slow growth after a decrease and no handover under overload: none missed, 92% twice |
| Slow growth always | One shard decided 237,000 of 300,000/s. It now applies only while the leader is under half busy |
| A target of an eleventh of the deadline | 300,000, 263,000 (with steal) and 300,000 of 300,000/s. Not kept: it was not tried on scarce cores |

## Results

| Run | Release 0.3.1 | Now |
|---|---|---|
| Three guards on one busy core, 48,000/s above the floors | 10 to 17 missed floors | None in any run. 91, 99.9 and 100% on time as the design changed, but 96, 99 and 83% in the final three, for an unknown reason |
| A sixth of Corvane on 5 cores | 92.0% on time, two handovers (one run) | 100, 99.999 and 99.999%; one handover in all |
| `decisions --rate 300000`, 32 cores, alternated | 279, 300, 300 thousand/s; p99 3,211, 34, 47 ms | 300, 297, 283; p99 53, 221, 369 ms |
| `decisions --rate 1500000` | Not run | 281, 206 (with steal), 252; no missed floor; 1 to 7 `guard_unavailable` |

The release's floors are 156,000/s in that benchmark, and the present ones 104,000. "Now" includes all other changes of 0.4.0; the scan was not measured alone.

## Cost

- Near the leader's limit, best-effort attempts wait at the gateway for up to 0.4 s, where they used to queue at the leader with everything else.
- At five times its best rate, a shard keeps 69 to 94% of it, not always 90%.
- A disk that becomes slow limits best-effort work for 1 s at 15 ms, and for up to 8 s at 80 ms (simulated).
- A contract that replays more different keys than the leader has room for misses its own floor. Retries of one key did too (21 to 38 admitted of a floor of 90, simulated), until keys that a gate has held got a second gate.
  At first a full floor sent those retries through key lookups, where they were shed unchecked and cost best-effort goodput; they now stay in their gate until one proves new. With a burst of its own, that gate raised the other contracts' added p99.9 to 175 ms,
  so it starts at 2. The cost is a map entry for each held keyed request.
- A leader that becomes slow during an overload hands over after 3 s, not 0.3 s.
- The gate and the controller have about 750 lines, and replace about 300.
