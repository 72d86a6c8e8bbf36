# An invented worker ID was exported with a later worker's name

- **Found by** an independent tester (a model) of the core, as a lead.
- **Symptom.** A worker ID that a `garbage` learner had proposed was exported as `#22`, and as `worker-3` once a later registration had that ID.
- **Cause.** The export took names from the whole control log, whatever the time of the registration.
- **Fix.** A proposal names only workers that were registered by the time of its entry. A guard advances its clock to a catalog's time before it uses that catalog,
  so a worker that the leader knew keeps its name. This also corrects exports of existing logs.
- **Cost.** One timestamp in memory for each registration.
- **Test.** `TestProposalNamesNoWorkerThatRegisteredLater`.
