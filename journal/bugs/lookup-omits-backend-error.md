# A lookup omitted the model server's error

- **Found by:** a tester (a model), as a lead.
- **Symptom:** An asynchronous request's lookup had only `worker_error`.
- **Cause:** Lookups fetched the output only of completions.
- **Fix:** The status object has `backend_error`.
- **Test:** `TestLookupsAndReplays`.
- **Cost:** Such a lookup asks the worker.
