# A progress event showed another tenant's token count

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** On llama.cpp, a stream with `return_progress` began with the exact completion tokens and durations of the slot's previous request.
- **Cause.** The worker removed `timings` only from the progress events that the tenant had not requested.
- **Fix.** Every progress event loses `timings`, and `__verbose`, which can repeat them.
- **Test.** `TestProgressEventOmitsThePreviousRequestsCounts`.
- **Cost.** `timings_per_token` starts with the first token.
