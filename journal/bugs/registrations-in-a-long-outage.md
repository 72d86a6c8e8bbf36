# Registrations in a long outage

- **Found by:** a developer (a model), by reading the code; not shown on real processes.
- **Symptom:** A result can be lost if its worker registers again more than 8 times during an outage longer than `--result-retention`.
- **Cause:** `Worker.Succeed` drops predecessors by the lease clock, which runs while the worker's retention is paused.
- **Fix:** A predecessor stays for `request_id_retention` longer, after which no client can ask for its results. Past 1,024 of them, the answer is `result_unavailable` for that time.
- **Cost:** Up to 12 bytes in the catalog for each registration of the last day. They now count toward the size limit of a change.
- **Test:** `TestResultIsFoundAfterManyRegistrationsInALongOutage`.
