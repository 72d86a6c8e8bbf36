# A leader's statistics could get a start time again

- **Found by** an independent tester (a model), by reading. It was not shown on running guards.
- **Symptom.** A guard that leads before its clock is synchronized would count no entry from before the start time that it computes later.
- **Cause.** `EndReplay` cleared `StartTime`, but each entry sets it until the clock is synchronized.
- **Fix.** `Collector.SetStartTime` has no effect after `EndReplay`.
- **Test.** `TestClockThatIsSynchronizedAfterAnElectionSkipsNoEntry`.
