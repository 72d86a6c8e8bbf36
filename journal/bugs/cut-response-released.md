# A response that was cut was released as delivered

- **Found by:** an independent tester (a model) of clients.
- **Symptom:** The lookup of a keyless 70 MB response gave `result_expired` straight after the cut.
- **Cause:** The gateway assumed that a keyless client cannot ask again, but the response's head has the request ID.
- **Fix:** A result whose transfer began stays on the worker until it is fetched whole or expires.
- **Test:** `TestResponseThatWasCutIsNotReleased`.
- **Cost:** Such results count toward `--max-unfetched-bytes`.
