# Fetched results filled the allowance of synchronous requests

- **Found by** an independent tester (a model) who reviewed that allowance.
- **Symptom.** With `--max-unfetched-bytes` of 16 MB, 20 of 20 in-floor requests got `result_storage_full` after two responses that had been read whole.
- **Cause.** Their acknowledgements waited up to a minute on two idle gateways.
- **Fix.** A gateway sends them whenever the worker announces a full tenant.
- **Cost.** None.
- **Test.** `TestFullWorkerGetsTheWaitingAcks`.
