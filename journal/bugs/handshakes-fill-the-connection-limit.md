# Waiting handshakes fill the connection limit, and a contract's dials wait

- **Found by:** an independent tester (a model) of floods at a gateway.
- **Symptom:** Best-effort clients on 100 addresses open 1,500 TLS connections a second to a gateway with one thread and `--max-connections 1000`. A contract's dials wait up to 10 s or fail, although `docs/gateway.md` says that its addresses go first. In a rerun, 1 of 200 conforming requests on new connections failed and 136 were late.
- **Cause:** That priority applies only after `accept`. Each address has too few connections to be heavy, so all share the kernel's queue with the contract. A handshake that waits for its turn has unread input, so it is not evicted.
- **State:** Open. No fix has been attempted.
- **Test:** `TestWaitingHandshakesLeaveAConnectionForAContractsDial`, expected to fail.
