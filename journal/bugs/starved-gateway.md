# A starved gateway misses floors that it has the time for

- **Found by:** runs of the benchmarks (`../packet-loss.md`, `../peak-runs.md`). A developer (a model) isolated the causes.
- **Symptom:** In-floor requests wait over 4 s and get `guard_unavailable`. Without the best-effort load, the same gateway misses no floor.
- **State:** Partly fixed. `TestStarvedGatewayDelaysNoContract` is still expected to fail.

| Cause | Change | Test |
|---|---|---|
| A round read as many of a flood's sockets as reserved ones, and accepted as many of its connections, however long the reserved ones had waited | While reserved sockets have a backlog older than 15 ms, a heavy address without a reserved connection gets 4 reads a round instead of 64. If all heavy addresses are such, their accepts are 1 ms apart | `TestBackgroundYieldsOnlyToADelayedPreferredBacklog`, `TestOnlyAHeavySourceWithoutReservedConnectionsIsBackground`. None times the accepts |
| Connections that had waited 1 s to be accepted started in batches with a sleep of 4 ms. In a starved process each sleep lasted a stall or a round | The batches follow the clock, except for heavy addresses | `TestStaleConnectionsKeepTheirRateIfSleepsEndLate` |
| On shared connections, the gateway must accept, read and answer the whole flood to find the in-floor requests | None | |

**Cost:** Such an address waits longer for its refusals. So do a contract's first connections, if they make a new address heavy before any has been read.
An independent tester (a model) measured another: a contract that shares the flood's address without keep-alive got 12 to 15 refusals of 32, against 6 to 10.
In that tester's eight runs of the last column below, all void, two missed floors (12 and 20), against 24 to 40 in each of four before.

## Measurements

Each run had 3 cores of a shared 32-vCPU guest with load averages up to 100. A cell has the missed floors of each run. The last two columns starve the gateway for 15 s instead of 6.
Nearly all of their runs with a flood are void, because its generator ran out of descriptors. On 4 cores of the idle machine, the old build missed no floor in one run of the first.

| Build | The test's scenario: stopped for 90% | Stopped for 92% | Stopped for 95%, contracts on their own address |
|---|---|---|---|
| Before, without best-effort load | 0 | | 0, 0 |
| Before | 16, 4, 0, 8, 4, 4, 4 | 36, 24, 32, 32 | 32, 32, 40, 44 |
| A draft of the shedding of `flood-on-saturated-cores.md` | | 40 | |
| That, and every heavy address yields | | | 31 |
| That draft, and no limit for old connections | | 44 | 40 |
| Both | | | 0, 0 |
| That draft, no such limit and no heavy addresses | | 36 | |
| As shipped, but heavy addresses' batches follow the clock too | 4, 8, 0, 0 | 44, 44, 44 | 0, 24, 0 |
| **Shipped** | 0, 4, 0 | 36, 28, 28 | 0, 0, 0 |

With the last but one, `gateway-resumes`, `flood`, `flood-past-gateway`, `connection-limit` and `saturated-failover` missed no floor, in one or two runs beside the previous build.
Their shares on time were at most 0.02 points lower.

## Open

- No order helped on shared connections. In a profile at 92%, writing to clients took 23% of the gateway's time, accepting 12%, reading 10%, and handling the requests that it had read 13%.
  Deferring the refusals was not built: the client would open a connection for each.
- The test also asserts P7, which its scenario breaks by itself. Without any best-effort load, 89% were on time: a request needs the gateway to run four times, and its stops are exponential, with a mean of 45 ms.

## The test depended on the processor's speed

CI failed `TestStarvedGatewayKeepsItsFloors`. On 5 cores without steal, 0.4.0 missed floors in its one run, and later builds in 2 of 3. Every refused request in the two runs that were traced had waited over 4 s.
The gateway got 89 ms a second, and answered about 1,400 of its 3,000 requests a second. 59% of its time was in system calls. The tenants share their connections, so no order finds the in-floor requests sooner:
the backlog reached 10,000, which is 3.4 s even in the order of arrival. The floors alone passed twice with 50% of each core taken.

So the scenario is outside the promise's condition that a gateway can read every header, and passed only where the backlog stayed below 4 s. The test now has the same load and 6 s of starvation in two parts of 3 s, which is less strict.
Such a scenario passed 5 of 5 runs with 50% taken, and the former one failed its one run with 40%. `TestStarvedGatewayDelaysNoContract` keeps the former one.

| Option | Result |
|---|---|
| Decide requests that are older than 5 s | Not built: the ledger, reservations and the finality of usage all depend on that age |
| Drop SYN packets once the accept queue is stale | Not built: it only moves the wait to where reports do not see it |
