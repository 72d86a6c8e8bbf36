# A flood on saturated cores makes in-floor requests late

- **Found by:** runs of `scenarios/faults/saturated-machine.yaml` (`../overload.md`). A developer (a model) isolated one cause.
- **Symptom:** In-floor requests waited for seconds while the gateways admitted 3,500 best-effort requests/s.
- **Cause:** A gateway shed only a request that had itself waited. On shared connections, many best-effort requests arrive on a reserved one and are read at once, while in-floor ones wait on those that were last refused.
- **Partial fix:** Once a gateway has read delayed in-floor requests for longer than the target delay without a gap, each tenant may have one undecided best-effort attempt, and a shard 16.
  That ends 16 target delays, and at most 1 s, after the last delayed one.
- **Cost:** A saturated gateway admitted 14 to 45% fewer requests.
- **Tests:** `TestInFloorBacklogShedsBestEffortThatHasNotWaited`, `TestOtherSocketWaitsShedNoRecentRequest`. `TestFloodOnSaturatedCoresDelaysNoContract` is still expected to fail.

The cluster had 2 cores of a shared 32-vCPU guest with load averages of 30 to 100, and runs differ widely. A cell has the percentage on time of each run. None missed a floor.
In most runs of the last column, and in some of the old build in the other, the generator ran out of descriptors.

| Build | Generator on a third core, 15 s | The unchanged scenario |
|---|---|---|
| Before, without the flood | | 100 |
| Before | 85, 90, 98.5, 43, 76, 66, 99.5, 99.4 | 39, 53 |
| Every best-effort request is shed | | 93, 62 |
| A limit of 0 for 4 target delays | 98 | 37, 58 |
| 16 for 4 | 98, 46 | |
| 2 for 4 | 92, 97 | |
| 16 for 16 | 98.6, 97, 98, 76, 93, 98 | |
| 2 for 16 | 99.0, 95, 99.6, 99.96 | |
| 0 for 4, and the wait for the decision counts too | 99.88 | 80 |
| **Shipped** | 99.6, 97, 90, 66 | 53, 58 |
| Before, beside those runs | 99.96, 74, 69, 79 | 32, 66 |

In the four pairs with a third core, the added p99.9 was 0.4, 0.7, 1.1 and 2.8 s, against 0.2, 6.5, 6.2 and 5.2 s before.

The drafts with a limit of 0 or 2 would refuse light tenants after two short stalls of an idle gateway. Counting the wait for the decision would shed everything behind a slow commit.

## Open

The unchanged scenario shows no gain, and shedding cannot pass it: it failed with no best-effort request admitted. Its generator then still lagged by up to 1.4 s on the cluster's cores, and sent in bursts.
