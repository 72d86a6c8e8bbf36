# Fleets that change

**Problem.** `floorguard_headroom_rps` ignored traffic, no refusal or latency metric named a model, and a pod's stop could cause a
shortfall or strand its results, because only an administrator could drain it, one name at a time.

## Desired workers

Each shard's leader reports its offered rate over 10 s, and that rate times the mean execution time. Control logs the sums when they
move by 5%. So every guard exports the same value, and an election does not reset it. The rejected options were reasoned, not built:

| Option | Why not |
|---|---|
| A PromQL rule over the counters | The maximum over replicas, the sum over shards, zones and tokens would all be the operator's |
| The scheduler's demand for slots | It doubles while anything is refused, which suits allotments and overshoots a fleet |
| The rate alone | Requests longer than `--capacity-rps` assumes are refused while the rate looks covered |
| The slots alone | Nothing completes in a pool without workers |

With 6 workers of 25 requests/s in three zones, all guards showed 6 when idle, 11 at 200 requests/s, 30 at 600, and 6 again 13 s later.
Retries count as demand, and one tenant's flood raises the value, so the autoscaler needs a maximum.

## A worker drains itself

A `preStop` hook with `worker drain` would put an admin token into every worker pod, and its drain would outlast the restart of a
StatefulSet's pod. Instead the heartbeat asks to stop, and control commits `stopping` under the rule of a drain.
The first version reviewed every model and zone in one step. At about 4 ms a check, 50 models would have stalled control for 0.6 s, so a step now reviews one.

`scenarios/faults/fleet-replaced.yaml` replaces 2,000 workers at 1,300 requests/s on two cores, with steal under 1%:

| | Missed floors | Credits |
|---|---|---|
| Without `--drain-timeout`, three runs | 11, 11, 10 | 0 |
| With it, three runs | 0, 0, 0 | 0 |

**Wrong guess.** `bench` first allowed a worker 30 s to exit, which voided six runs; they missed no floor either. A drained worker without a shared
store waits for the results of clients that have left: for `--result-retention`, and for a minute after an interrupted transfer.
The scenario now shortens the first, and `bench` allows 90 s. A shared store removes that wait.

**Cost.** 1,086 lines added and 99 deleted, with tests, `bench` and manifests. A record pays one comparison, or a map lookup when its model
differs from the last, and no allocation. A shard exports about 100 series for each of up to 256 models. A scrape spends 66 µs on the desired workers of 2,000.
