# Zones

**Problem.** With 150 requests/s over three zones and a floor of 120, `apply` gave no warning and `status --check` passed.
The loss of one zone then missed 179 of 1,440 in-floor requests. Only guards had a zone.

**Design.** `control.Project` runs `reservation.Reserve` on a copy of the catalog without some workers. Zone survival, drains and
stop requests all use it, so they covered token floors as soon as the reservations did. A test compares a projection with the
reservations after the real loss.

| Question | Chosen | Rejected |
|---|---|---|
| A node without a zone | Project twice, with and without those nodes. If the answers differ, `unknown` | A zone of its own: `yes` for workers that may all be in one |
| `status --check` without the setting | Fails on `no` if the workers are in several zones | A warning, which is the original complaint. Failing always, which breaks clusters whose guards have two zones and whose workers have none |
| What `survive: zone` refuses | A change with a shortfall after it, and higher floors or less capacity than before | Every change during a violation: nobody could lower floors in an outage |
| Contracts that start later | Each model at its highest sum | The latest plan alone, which accepts next month's oversale |
| Replacing a guard | Only an odd count of voters is checked | Every step: four voters in three zones never survive |

**Wrong guess.** The first version compared shortfalls in requests/s. With token floors that figure is converted by the remaining
capacity, and falls to 1 when the last worker goes, so a drain could look like an improvement. It now compares floors and capacity.

**Cost.** 1,298 lines added and 154 deleted, with tests and drains of many workers. Nothing for a request. A check of three zones with
2,000 workers and 40 contracts takes 3.2 ms and 2.2 MB on busy cores (`BenchmarkZoneChecks`); a status does as much. Beyond 32 zones the answer is `unknown`.
Gateways have no zone, so a cluster with all of them in one still shows `yes`.

`scenarios/faults/zone-lost.yaml` kills, partitions and pauses one zone after another. Its one run missed no floor in 72 tenant-seconds.
