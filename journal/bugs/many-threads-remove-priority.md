# With more threads than cores, contracts had no priority

- **Found by:** a reader of the code (a model), and an independent tester (a model) of the system's limits.
- **Symptom:** With `GOMAXPROCS` 32 on one core, as in a container without a CPU limit on a busy node, 6,000 best-effort clients made 56% of a contract's requests late.
- **Cause:** A class's share of a round was 64 sockets for each processor. From 16 processors that covered a whole poll, so the sockets were served in the kernel's order. The classes also had equal shares.
- **Fix:** A round is sized by the cores that the process has used in the last 20 ms, and for at most four. The count of parallel [turns](tls-handshake-collapse.md) follows the same measure.
  A round that leaves reserved connections waiting gives the other two classes an eighth and a 16th of their shares. The same load then had no late request, and a p99 of 114 ms instead of 733.
- **Cost:** One system call in 20 ms while sockets or tasks wait. While reserved connections have a backlog, a contract's new connections are read more slowly too.
- **Tests:** `TestBacklogDefersMostClosesOfSurplusConnections` with 1, 4 and 32 processors, `TestPreferredBacklogGetsMostOfEachRound`, `TestParallelTurnsFollowTheCoresThatTheProcessGets`.
