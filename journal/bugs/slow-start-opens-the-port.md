# A gateway that started slowly opened its port too early

- **Found by:** a developer (a model) who traced missed floors at a gateway's restart (`clock-offset-gives-false-missed-floors.md`).
- **Symptom:** With healthy guards and a catalog that took 3 s on the link, the first response was `guard_unavailable`. A proxy without health checks retries a refused connection, but not that.
- **Cause:** The port opened 1 s after the start, so that a gateway without guards answers at all. A slow start looked the same.
- **Fix:** The second counts from the last step: the first connection to a guard, each part of the first catalog, and its end. It is 3 s while a fresh catalog shows a majority, and the shard's leader has not answered.
- **Cost:** A gateway that starts in an outage of a shard refuses connections for up to 2 s longer. One whose first connection takes over 1 s still opens its port, since unreachable guards look the same.
- **Test:** `TestGatewayThatStartsSlowlyRefusesNoRequest`.
