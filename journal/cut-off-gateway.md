# A gateway that reaches the guards but no worker

## The problem

The black-box check often broke P7 on 2 cores, with first assignments after 3 s. That was attributed to the restart of all guards, and to a lack of CPU time.
The log of one such run showed another cause. While one gateway received nothing from the workers for 4 s, it returned every assignment. Its tickets were the oldest,
so they took every slot again, and they marked every worker unreachable. The other gateways' in-floor requests got no slot until the partition ended.

## Options

| Option | Result |
|---|---|
| A backoff for each ticket | Rejected on paper: each new ticket still keeps a slot for up to 500 ms while its gateway dials |
| Borrowed priority for that gateway's tickets | Rejected on paper: the log still fills with assignments, and `report` would blame the tenant's slot share |
| Withhold them, with one trial at a time (chosen) | Below |

| In the partition, on 2 shared cores | Before (1 run) | After (6 runs) |
|---|---|---|
| Longest wait for a first assignment, on the other gateways | 3.21 s | 0.02 to 0.12 s |
| Undone assignments | 3,497 | 247 to 301 |
| Late conforming requests | 67 | 0 |

The state is for each gateway and model, so that a model without reachable workers delays no other. It needs three failures of one ticket, since one dead worker
fails many tickets once. A worker's `unreachable` mark is cleared only if it has completed a job recently: otherwise a firewall in front of most workers would
send every trial to the same one.

## What remains

After all guards restart, about 290 in-floor requests wait at once, and every slot is in use until they are served. First assignments took up to 1.7 s in those 6 runs,
and refusals up to 3.3 s of the 3.5 s allowed. In the one profiled, both cores were 90% busy, with no dominant function. A seventh run, beside compilers and other tests, broke several limits from its first second.
