# A busy worker turned valid output into `invalid_output`

- **Found by** a model's review of the code.
- **Symptom.** Beside 40 busy goroutines on one core, a pattern that needs under 30 ms exceeded its limit. A stream would have been billed for that error.
- **Cause.** The limits of a compilation, a validation and one match were elapsed time, which other tenants' schemas can use.
- **Fix.** The first two count the processor time of their thread. The library of patterns has only a timeout, so a match that has mostly waited is repeated with three times as long.
- **Rejected.** Repeating it with the same timeout: a match that is preempted once would never finish.
- **Test.** `TestWaitForAProcessorIsNoPartOfTheSchemaTimeout`, `TestWaitForAProcessorIsNoPartOfAPatternsTimeout`.
- **Cost.** Each schema's work holds a thread, and reads its clock for each match and each 250 µs. Costly schemas in many slots now get 2 s each, instead of 2 s together; a cancellation still ends one within 20 ms.
