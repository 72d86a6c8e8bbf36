# A returned ticket tried one dead address three times

- **Symptom.** When a process of 172 workers died, conforming requests on healthy gateways waited 450 to 870 ms beside idle workers: 4 of 1,235 were late.
- **Cause.** A gateway's subset is adjacent workers, so the ticket went to the same process again. Three failures mark the gateway as cut off, which defers all its tickets.
- **Fix.** An undelivered ticket leaves its subset, and avoids that address for 500 ms. The same history then had 0 of 1,251 late, in one run.
- **Test.** `TestUndeliveredJobAvoidsTheAddress`.
