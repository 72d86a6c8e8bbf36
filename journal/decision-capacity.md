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
