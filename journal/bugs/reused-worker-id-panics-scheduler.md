# The scheduler panicked on a reused worker ID after a control restore

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** A shard returned with open tickets on a worker whose registration was lost, and refused best-effort requests for about 10 s.
- **Cause.** A worker of another model had the same ID, and `Scheduler.Restore` counted the jobs on it, but in the pool of their own model.
- **Fix.** The inventory returns a worker only for its own model. Such a job gets an unlisted worker without slots.
- **Test.** `TestRestoredJobDoesNotCountOnAnotherModelsWorkerWithTheSameID`.
- **Cost.** None.
