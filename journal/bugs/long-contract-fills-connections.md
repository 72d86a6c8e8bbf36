# A contract that needed more than all connections broke other floors

- **Found by:** an independent tester (a model) of the system's limits.
- **Symptom:** With `--max-connections 4000`, one contract sent 1,500 requests a second of 8 s each. None of them completed, and 77% of a small contract's requests failed or were late.
- **Cause:** The in-floor lane had no limit on requests. A full gateway delays each new connection by 20 ms, and then evicts the oldest requests.
- **Fix:** In-floor requests over HTTP/1.1 may use 15/16 of the connections, and a tenant 32 times what remains of those. The excess gets `guard_unavailable` at once, which `status` shows.
  The small contract then had no failed or late request, and the large one's admitted requests completed.
- **Cost:** One tenant can use 91% of the connections. `apply` still accepts a contract that needs more, since it does not know how a load balancer spreads it.
- **Test:** `TestContractThatNeedsMoreThanAllConnectionsLeavesSomeForOthers`. `TestBestEffortLeavesConnectionsForOthers` expected 20 in-floor requests on 16 connections, and now expects 15.
