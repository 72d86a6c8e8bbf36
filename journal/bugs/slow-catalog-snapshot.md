# A gateway discarded a catalog snapshot that took over 600 ms

- **Found by:** a developer (a model) who read the gateway's links.
- **Symptom:** With 4,900 contracts (320 kB) and three guards behind one slow proxy, a starting gateway served after 15 s at 4 Mbit/s, after 7 s at 3, and not within 15 s at 2.
- **Cause:** After 600 ms it subscribed to the next guard, which sent another snapshot, and it ignored that of the former one.
- **Fix:** While its catalog is stale, it adopts any guard's newer snapshot. It then served after 0.9 s at 4 Mbit/s and 1.5 s at 3 (one run each; only the connections to `--guards` were slow).
- **Second cause:** A snapshot is one frame, and a connection without a pong for 2 s was replaced, so the start still failed at 2 Mbit/s. With that alone repaired,
  it failed again: every 600 ms the gateway asked the same guard for another snapshot.
- **Second fix:** Progress within a frame keeps the connection. A stale gateway subscribes again to a silent guard only after a pong that follows its last subscription.
- **Cost:** None known.
- **Test:** `TestSnapshotThatOutlastsItsTimeoutIsAdopted`; `TestGatewayStartsOverASlowLinkToTheGuards`, which fails without either half of the second fix.
