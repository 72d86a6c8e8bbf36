# Registrations in a long outage

- **Found by:** a developer (a model), by reading the code; not shown on real processes.
- **Symptom:** A result can be lost if its worker registers again more than 8 times during an outage longer than `--result-retention`.
- **Cause:** `Worker.Succeed` drops predecessors by the lease clock, which runs while the worker's retention is paused.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `TestResultIsFoundAfterManyRegistrationsInALongOutage`, expected to fail.
