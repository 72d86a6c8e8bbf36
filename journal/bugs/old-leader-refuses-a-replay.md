# A leader of 0.4.0 logged refusals that no client got

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** During the rolling upgrade, the log had 65 `overloaded` refusals without a model, for retries of a suspended tenant that got 403.
- **Cause:** [A replay is sent without a model](refusal-hides-a-billed-stream.md). If its queued ticket timed out after the lookup, an old leader took it for a new request.
- **Fix:** Before cluster version 1, a gateway sends it only for a closed ticket whose key is final.
- **Cost:** Until `upgrade finalize`, such a retry of an open ticket gets its 403 or 404, as in 0.4.0. It is replayed once the ticket has ended.
- **Test:** `TestAttemptWithoutAModelNeedsAFinalTicketAtClusterVersion0`.
