# Waiting handshakes fill the connection limit, and a contract's dials wait

- **Found by:** an independent tester (a model) of floods at a gateway.
- **Symptom:** Best-effort clients on 100 addresses open 1,500 TLS connections a second to a gateway with one thread and `--max-connections 1000`. A contract's dials wait up to 10 s or fail, although `docs/gateway.md` says that its addresses go first. In a rerun, 1 of 200 conforming requests on new connections failed and 136 were late.
- **Cause:** That priority applies only after `accept`. Each address has too few connections to be heavy, so all share the kernel's queue with the contract. A handshake that waits for its turn has unread input, so it is not evicted.
  The one connection that the ordinary eviction could close was a contract's started handshake, which waits for its client.
- **Fix:** At the limit, each new connection closes the oldest handshake that has waited 100 ms for its first turn, from an address without reserved connections. A handshake from an address with some is not evicted for 5 s.

  | Build; 2,500 dials a second from 100 addresses, the gateway on its own core | Failed, of 200 | Late | p99, ms |
  |---|---|---|---|
  | Before | 39; 57 | 108; 92 | 9,816; 10,012 |
  | Closing after 500 ms | 0; 0 | 108; 98 | 859; 691 |
  | **After 100 ms** | 0; 0 | 0; 0 | 119; 99 |
  | That, with 1,000 addresses; with 1,500 dials and 10% steal | 0; 0 | 0; 0 | 123; 176 |
- **Cost:** At a full gateway, a contract's first dial from a new address can be closed like the flood's, before it has sent a request. It used to wait in the same queue as the flood.
- **Test:** `TestWaitingHandshakesLeaveAConnectionForAContractsDial`.
