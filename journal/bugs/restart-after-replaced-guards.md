# A restarted node found no guard after all configured ones were replaced

**Cause.** Gateways and workers kept the discovered guards only in memory.

| Option | Result |
|---|---|
| The worker's data directory | It is optional, and a gateway has none |
| The credentials directory | Often read-only, and shared |
| A removed guard keeps redirecting | Its machine is usually gone |
| **A file in the state directory, where guards keep their watermarks** | Chosen. It is written only when a guard is missing from `--guards`, and named by the cluster and that flag |

A node without a writable state directory logs a warning, and one on a new machine has no file. Both need a current address or DNS name, as at a first start.
Test: `TestGatewayRestartsAfterItsConfiguredGuardsAreReplaced`, which also restarts a worker.
