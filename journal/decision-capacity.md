# A shard's decision capacity

`apply` accepted floors that no leader could decide: `decisions --rate 560000` sold 292,000/s on one shard.

| Option | Result |
|---|---|
| Measure the live steps | Not built. Floors are applied before there is load, and the fixed cost of small steps makes a light load look expensive |
| Scale a constant by the speed of a hash | Not built. It would not follow changes of the leader's code |
| Time the leader's code on a synthetic load | Chosen. The fastest of 15 steps counts, at the start and after 5 and 60 s |

The synthetic step decides a request in 1.7 µs on a quiet machine, and in 2.3 to 2.8 µs on a busy one. A factor of 1.5 gave 389,000/s, where a real shard
decided about 300,000/s, so it is 2. That factor is from one processor model. Corvane's 100,000/s are refused from 4 µs.

Lost time lowers the estimate only once it has lasted 30 s. A shard has the estimate of its second fastest replica, and an unknown one refuses nothing.

**Cost:** 27 ms of processor time and 10 MB of garbage, three times in a guard's life; about 250 lines, besides the workload that `BenchmarkStages` already had.
The estimate ignores the disk, and other shards that the same guard leads.

## One tenant at 200,000/s

`apply` refused that floor on a machine whose shard decides 340,000/s, because its guards estimated 177,000.

**The estimate was noisy.** Eighteen guards' first estimates on one 32-core guest ranged from 169,000 to 360,000. The synthetic step has two speeds, about 1.0 and 1.5 µs on another guest, and keeps one for tenths of a second or longer;
the likely cause is the core's other hardware thread. Turning the garbage collector off changed nothing. One sample of 25 ms was slow in 6 of 14 tries. Twelve bursts of four steps over a second were slow in 2 of 10, and the samples after 5 and 60 s lower that further.
A calibration now takes about 40 ms of processor time, by its count of steps. An `apply` in a guard's first seconds can still be refused, so `bin/decisions` repeats it for 10 s.

**Wrong guess: that one tenant costs more than 400.** At 70,000/s on 6 cores the leader took 21.6 against 20.4 µs a decision.

`bin/decisions --tenants 1 --floor-rate 250000 --workers 4000`, which gives a floor of 200,100, for 5 s on 32 vCPUs:

| `--rate` | Steal | Decided/s | Added p50 / p99, ms | Verdict |
|---|---|---|---|---|
| 200,000, three runs | 0 | 199,700 to 200,000, on 5.4 to 5.8 cores | 12 / 22, 12 / 22, 12 / 20 | Accepted by `apply`, and exact |
| 250,000 to 400,000, four runs of `663c033e` with the refusal disabled | 25 to 50% of the CPU time used | 0 to 91,000 | | Collapsed, with missed floors |

On that second guest 400 tenants, whose floors were lower, reached 197,000 and 223,000/s. So a floor near the real capacity is not safe, and the estimate cannot see the steal that only the load will bring.
