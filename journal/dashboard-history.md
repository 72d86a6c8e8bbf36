# The dashboard's history

Ten minutes after an incident the page showed only "Healthy": its series lived in the tab, and the guards kept 128 s. Each poll also fetched the whole status, and the command's proxy dropped the `tenant` parameters, so it fetched every contract's windows too.

| Option | Why not, or why |
|---|---|
| Read the audit log | Durable and exact, but a scan of an hour at the peak takes minutes, and no log records that a follower was down |
| Each guard polls the cluster's status every second | Guards × guards requests in an idle cluster, and a guard has no admin token |
| **Each guard samples its own replicas, and a query merges all guards** | No traffic until somebody looks. The guard that an incident restarted knows the least, so a query takes each shard from the current replica with the most samples |

Neither rejected option was built. Counts are attributed to the time at which the log recorded them, so the misses of an outage appear at its end.

Cost: about 1,000 lines, one increment for each decision, and at most 4,096 tenants × 240 intervals for a replica. A poll's responses stay under 50 KB each at 4,000 contracts, which the browser test asserts; the guard still builds the whole status for it.
The tenants' history does not survive a restart of all replicas.
