# An HTTP/2 client whose reset waits behind a full window is billed

- **Found by:** a developer (a model), with `experiments/collapse.yaml --protocol http2` on 3 cores. Two gateways are stopped for 93% of 14 s, and clients time out after 5 s.
- **Symptom:** 971 and 456 requests without a key were billed and not credited in two runs, although their clients had left without a byte. In the second, they had left a median of 5.9 s before the outcome. Two runs over HTTP/1.1 had none.
- **Cause:** Before it writes a result, a gateway reads the input that its kernel has. A connection that is seconds behind has a full receive window, so the RST_STREAM is still in the client's kernel.
  The requests' own frames had reached the gateway's kernel a median of 9.3 s after they were sent, so their age looked harmless too.
- **Fix:** While over a quarter of the socket's receive buffer is in use (`SO_MEMINFO`), a result, and a stream's first content, wait for the input that has arrived, and then check again.
  The wait ends after 4 MiB, which is the most that a Linux client's kernel holds by default. Another connection's requests never wait.
- **Test:** `TestClientWhoseResetWaitsBehindAFullWindowIsNotConfirmed`, `TestClientIsConfirmedOnAConnectionThatStaysFull`, `TestFirstContentWaitsForTheClientOnlyBehindAClosedWindow`.
- **Open:** On a connection that stays full for 4 MiB, a client that leaves late in the wait is still billed (`TestClientWhoseResetWaitsBehindOverFourMebibytesIsNotConfirmed`). So is, by reading, one whose
  queue is a round trip away when a fast gateway has emptied its buffer, and a stream whose reset waits for over 100 ms in a buffer that is less than a quarter full.

| Build, one run each | Wrong bills: unary, streams | Credits | On time in the collapse |
|---|---|---|---|
| Unchanged | 151, 305 | 586 | 46% |
| A result waits until a check finds at most 16 KiB unread | 0, 605 | 1,298 | 35% |
| A stream's first content waits for that too (`experiments/wait-for-an-open-window.patch`) | 0, 0 | 3,842 | 68% |
| Unchanged, a later run | 768 in all | 642 | 7% |
| The fix, directly afterwards | 0 | 1,901 | 25% |

One run each cannot compare the shares on time. The patch's wait has no bound, so a flood that keeps a proxy's shared connection full would withhold every contract's response on it.

**Cost.** Each such check is one more system call. `experiments/shared-connection-flood.yaml` has a contract and a flood on one connection. The table has the contract's added ms at p50/p99, in three alternating runs with up to 17% steal:

| Phase | Before | After |
|---|---|---|
| Healthy, 1,000/s | 18/52, 12/33, 15/50 | 24/64, 18/69, 15/56 |
| Flood of 8,000/s with 8 kB prompts | 42/419, 21/366, 23/101 | 32/149, 22/103, 20/99 |
| That flood, with 30% of the gateway's time; the window is closed | 1,005/2,545, 719/1,811, 708/1,750 | 1,401/2,986, 1,446/2,913, 687/1,711 |

No run missed a floor. The healthy runs with the fix also had more steal (17, 7 and 4% against 6, 0 and 3%).

**Designs that were not built.** A PING behind the client's queue bounds the wait exactly, but misses each client that leaves while its answer is queued.
A PING after the response would cost no latency, but a client could read the response, reset before it answers, and pay nothing.

**A regression,** found by an independent tester (a model) of the change: on a connection shared with 100 KB uploads, at a gateway with a quarter of a core, 171 and 226 of a contract's 400 streams were late, against none before.
Assured streams no longer wait, and none was late (one run). So their first token can again cross such a reset and be billed, as the known issues say. The collapse was not run again. Assured unary results still wait.

**Open: that wait makes assured unary results late.** An independent tester (a model) of the clients showed it on processes, with a contract of 100 requests/s on a connection shared with another tenant's 100 KB uploads. With 0.4.0 they were on time.
While the window is closed, the gateway has the same input for a client that waits and for one whose reset is queued. It can only wait, or risk the bill: without the wait, the first table has 151 wrong unary bills.
The wrong bill is worse, so the wait stays. `TestClosedWindowDelaysNoAssuredUnaryResult` is expected to fail.
