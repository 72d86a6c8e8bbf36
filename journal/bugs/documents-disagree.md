# Documents and manifests disagreed

- **Found by** a review of the journal and the documents against the promises.
- **Symptom.** They gave different values for the failure timeout, a worker's lease, the scheduler's fallback, and the cores and memory of guards and workers.
- **Cause.** Each page stated a part of the behaviour, and the manifests predated the sizing.
- **Fix.** The pages state the whole rule. The Kubernetes manifests request 4 cores for a guard and 3 GiB for a worker.
- **Cost.** Larger resource requests.
- **Test.** None: no behaviour changed.
