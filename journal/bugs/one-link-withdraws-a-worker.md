# One broken link took a worker from every gateway

- **Found by:** an independent tester (a model) of request histories.
- **Symptom:** With 2 workers and 2 gateways, and one link between them cut, 714 of the other gateway's 718 conforming requests were late.
- **Cause:** One gateway's failure marked the worker `unreachable` for the whole shard.
- **Fix:** If another gateway has recently had a completion from the worker, only the link is avoided, with trials of its own. A second gateway's failure, with no completion in between, blames the worker.
- **Cost:** A worker that no gateway reaches gets another gateway's requests until one of those fails too. Requests that are sent to a worker as its network fails can still be late; P7 leaves them out.
- **Test:** `TestFailedLinkAffectsOnlyItsGateway`.
