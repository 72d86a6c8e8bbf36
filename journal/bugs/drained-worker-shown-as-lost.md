# A worker that was drained and stopped was shown as lost

- **Found by** an independent tester (a model) who ran the product as a provider would.
- **Symptom.** `status` said `lost: no heartbeats; its tickets have failed`, with no failed ticket. In a zone's loss, removed workers looked like the zone's.
- **Cause.** The state tested the lease before the drain.
- **Fix.** A drained or stopping worker without a lease is `offline`, with the reason.
- **Cost.** A script that waits for such a worker to be `lost` must wait for `offline`. Two tests did.
- **Test.** `TestWithdrawnWorkerIsNotShownAsLost`.
