# Switches that are off by default

The problem: a default must be safe on any network and any disk layout. Only the last of these switches selects a better-performing design, and the
cost of each is reasoned, not measured.

| Switch | Gain | Why it is off | Set it |
|---|---|---|---|
| `gateway --allow-plaintext` | No certificate and no TLS work on the gateway | API keys and prompts cross the network unencrypted | Behind a proxy that terminates TLS |
| `worker --allow-shared-cache` | Ollama, and other servers with one cache for all requests, can be used | One tenant can learn another's prompts | If the tenants trust each other ([cache-isolation.md](cache-isolation.md)) |
| `worker --drain-timeout` | A stop causes no shortfall, and waits for the clients of local results | A full stop would wait for it | Where a program stops workers ([fleets.md](fleets.md)) |
| `guard --moved` | Resumes from copies of all directories without a lost period | An old copy would revive revoked keys | Once, after moving all guards (copies-and-watermarks.md) |
| `guard --restored` | An old copy catches up before it votes; a group that lost a majority's disks resumes | Every restart becomes a recovery, and a resumed group loses what only the lost disks held | Once, after a restore ([log-and-recovery.md](log-and-recovery.md)) |
| `--enable-fault-injection` | `PUT /fault` and `PUT /partitions/ID` | The operations address has no authentication | In test clusters; `dev` does ([fault-tests.md](fault-tests.md)) |
| `--enable-profiling` | `/debug/pprof` | The same | To diagnose a node on a private address |
| `worker --execution-log`, `dev --execution-logs` | A record of executions that is independent of the guard | The file grows by two lines a request | For the checker; `bench` does ([checker.md](checker.md)) |
| `worker --backend-priority` | vLLM orders its own queue by class | Other vLLM configurations may refuse it | With `--scheduling-policy priority` ([worker-hang-detection.md](worker-hang-detection.md)) |
