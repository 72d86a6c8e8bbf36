# The peak misses floors when CPU time is withheld

- **Found by:** runs of `scenarios/corvane.yaml` (`../peak-runs.md`).
- **Symptom:** The largest tenant's gateway falls seconds behind, resets connections and answers `guard_unavailable`.
- **Cause:** About nine tenths of that gateway's requests are in-floor. It gets 0.3 to 0.5 of a core, beside a generator with a higher priority, and needs about 0.4.
  Each late response makes a client open a connection, and accepting did not yield: in one second it accepted 5,061 connections, ran 11 rounds and read 1,819 requests.
  At `--max-connections` only evictions advance the accept queue. Its requests pass 4 s and are refused, while those of established connections wait for less.
  05e2e58 counted such requests in a later window instead.
- **Partial fix:** Accepting yields after 32 connections, as it did for heavy addresses. A saturated gateway's accept queue may therefore fill sooner.
- **Tests:** `TestAcceptingABacklogYieldsTheProcessor`. `TestPeakKeepsEveryPromise` is still expected to fail, and was not run.

The figures are from a quarter of the scenario on 8 cores of a shared guest: 45,000 requests/s for 12 s on 14 gateways, with the largest tenant's 9,000/s on one.
`bench` was patched to pin processes at that size. A real-time thread on each core took a part of it, in slices of 1 to 5 ms. A cell has the missed floors of each run.

| Build | 30% taken | 38% taken |
|---|---|---|
| 05e2e58 | 0, 0, 0, 0, 0 | 22, 0, 73 |
| Before `overloaded-shard.md`, or with a draft of its fixes | 150, 284, 156, 37 | |
| With its fixes | 0, 0 | 65, 127, 47, 66, 0 |
| **Plus the yield** | | 76, 0, 0, 0, 34, 0 |
| Instead, `Connection: close` on reserved connections at the limit | | 230, 0, 225 |
| Both | 0, 0 | 0, 7, 5 |

The last four rows include three changes that were later undone (`overloaded-shard.md`). The yield was not measured without them.
The rows were only partly alternated, and runs differ more than builds do. So the yield's gain is likely but not proven, and the first two rows of the new code may differ only by the machine's load.
The closes removed most resets, but were not kept: in the two failed runs without the yield, the generators lacked ports or descriptors for over 100,000 attempts.

The release collapses too, with a little less CPU time. Its processes cost about a tenth less for each request.
A gateway whose in-floor requests alone exceed its CPU time has nothing to shed.
