# An export omitted the end of a reduced reservation

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A worker was drained before a pending plan's first window. The export showed `reserved_rps` 25 for good, beside 40 assured admissions in each later window.
- **Cause.** A later plan's contract was compared with the earlier version of that plan, and not with the record just written for the window before. A withdrawn pending plan had no record either.
- **Fix.** The export visits each window in which an old or a new plan starts, and writes a record wherever the earlier records state another value.
- **Test.** `TestExportDescribesTheEndOfAReducedReservation`, `TestExportedContractRecordsReconstructEveryPlan`.
- **Cost.** Records are derived on reading, so earlier logs gain them too. A cursor of an earlier release that points into such a control entry can repeat or skip records of that entry.
