# A clock offset gave false missed floors at a gateway's restart

**Symptom.** With 4 or 8 cells on separate machines, four runs of eight missed 1 to 4 floors in a zone's loss. Their records are gone.

**Cause.** A starting gateway listens just before it is ready, and `bench` polls its readiness every 20 ms on the gateway's machine. The checker compared that time exactly with the clients' send times.
By a client's clock that is ahead, the last refused connections came after the readiness, and so counted as refusals of a healthy gateway.

**Evidence.** Three runs of a scaled-down `cells-4.yaml` on one machine had nine zone losses, one run under `cpusteal --share 0.2`. The same records were then checked with the gateways' fault times shifted:

| The gateways' clock is behind by | -30 ms | 0 | 5 | 10 | 20 | 30 | 50 |
|---|---|---|---|---|---|---|---|
| Missed floors in the nine | 0 | 0 | 2 | 7 | 24 | 43 | 65 |

Machines of that kind were later measured at -16 to +44 ms. The count also grows with the pairs of clients and gateways, as it did from 4 to 8 cells and without steering.
That reproduces the symptom, but cannot prove the cause of the lost runs.

**Wrong guess: a slow failover of several groups at once.** `TestZoneLossWithManyCellsMissesNoFloor` stops a third of 4 or 8 cells' nodes, and excuses a gateway only until it is ready. With stalls of up to 300 ms on every machine,
300 seeds missed no floor. In 48 seeds each, the slowest decision took 208 ms with stalls of 10 ms, and 616 ms with 400 ms.

**Fix.** In a run of several machines, a refused connection is excused for one `clock_tolerance` after the restart. A reset or an HTTP answer is not, and nothing changes on one machine.
A missed floor now names its first refusal, with the gateway and the time. Test: `TestOnlyARefusedConnectionWithinTheToleranceOfAnotherMachinesRestartIsExcused`.

**Open.** A gateway that needs over 1 s to start answers `guard_unavailable` until it has a catalog. An offset of tens of milliseconds can make those answers count too. They are not excused, because a real fault looks the same.
