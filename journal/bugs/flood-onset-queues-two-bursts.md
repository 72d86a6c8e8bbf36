# The onset of a flood queued two bursts at the leader

**Symptom.** In `TestOverloadKeepsFloorsAndEndsWithinASecond`, a flood above the floors on one processor made other contracts' p99.9 reach its limit of 100 ms in some seeds, so unrelated changes could fail the test.

**Cause.** Each gate starts with its gateway's part of the burst, and each conforming admission raised it by one while requests were held. So all gateways together doubled the burst within a round trip.

| Simulated, 24 seeds | Median, highest p99.9 | Seeds at 100 ms or more | The flooding contracts' highest p99 |
|---|---|---|---|
| Before | 92, 105 | 4 | 163 |
| Half the growth | 88, 100 | 1 | 193 |
| **Growth only to the gateway's recent share of the burst** | 89, 96 | 0 | 152 |

A gateway that has the whole burst grows as before. The test is unchanged, and its margin is still small.
