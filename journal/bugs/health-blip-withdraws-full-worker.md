# A full worker stayed withdrawn after one second of failed health checks

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** A proxy answered 503 for 1 s while best-effort streams held all slots. The contract got `capacity_shortfall` until one of them ended.
- **Cause.** After failed checks the worker learns its server again, which needs a slot, and a withdrawn worker preempts nothing.
- **Fix.** If the checks pass and jobs in all slots still progress, the server has not restarted. The worker offers its capacity, and learns the server in the next free slot.
- **Test.** `TestFullServerResumesAfterFailedHealthChecks`.
- **Cost.** If a proxy has switched servers meanwhile, requests can reach the new one before it is learned. With only unary requests on a server without counters, the worker still waits for one to end.
