# A forgotten clock step credited an available result

**Symptom.** Seed 272 of `TestStepOfClusterTimeUnderLoad`, once other changes had shifted its random draws: a result was credited with `worker_lost` 4 s after one failed read, though its healthy worker kept it for 10 minutes.

**Cause.** Ages exclude the steps of cluster time, but the catalog dropped a step after `request_timeout`. With a longer result retention, the age then jumped by the step's 40 minutes. The defaults are equal, which hid it.

**Fix.** A step stays until every worker's retention has passed too. Test: `TestClockStepCountsAsNoAgeWhileAWorkerRetainsOlderResults`.
