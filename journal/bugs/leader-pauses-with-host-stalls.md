# A leader's pause and the host's stalls together exceed a deadline

- **Found by:** a developer (a model). `TestRepeatedLeaderPausesDelayNoRequest` failed in 1 of 4 runs on 3 shared cores, with 2.6% of requests late.
- **Cause:** Not the growing failure timeout that the test guards against: the shard's stayed at 120 ms in the printed log, and the first late request fell between two pauses.
  That timeout and an election add about 150 ms, and the request needs 40 ms. Stalls of the host take the rest, while the generator lags too little to void the run.
- **State:** Not fixed. A shorter timeout brings [needless elections](pauses-caused-needless-elections.md) on such a host. `TestLeaderPausesDelayNoRequestWithSteal` is expected to fail.

| `cpusteal` | Runs that failed P7 | Longest stall, ms |
|---|---|---|
| None | 0 of 4 | 152 to 169 |
| 25%, up to 20 ms at a time | 0 of 2 | 189, 201 |
| 25%, up to 60 ms at a time | 2 of 3, each with 0.2% late | 184, 277, 289 |
