# After one long pause, a starved gateway's keyless completions waited for up to 7 s

- **Found by** an independent tester (a model) of keyless requests. A regression of b82d41f, in no release.
- **Symptom:** After a pause of 4 s, a gateway ran for 30 ms of every 400 ms. 37 of 224 and 30 of 222 later requests missed a deadline of 5 s (P7).
- **Cause:** The resume period lasted for 1 s of uptime, and each further pause added the latest jobs to it.
- **Fix:** A pause within the period is subtracted from it, down to the period that this pause would get by itself.
- **Measured:** 0 of 225 and 0 of 227 are late, with medians of 1.05 and 1.08 s and a maximum of 1.98 s. With that starvation after a pause of 7.5 s,
  0 of 600 requests whose clients had left are billed, as before.
- **Cost:** A gateway that is paused again has less running time to read the first pause's disconnects, but at least 50 ms (`TestDisconnectThatIsReadAfterTheResumePeriodIsNotBilled`).
  The median was 0.6 s before b82d41f. The difference remains, because a client can also leave during each short pause.
- **Test:** `TestLaterPauseShortensTheResumePeriodToAQuarterOfThatPause`.
