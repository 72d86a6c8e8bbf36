# Pauses of a guard kept cancelling its control snapshot

- **Found by** an independent tester (a model) who reviewed the relayed snapshots.
- **Symptom.** With pauses of 0.45 s every 1.5 s, 25 transfers failed, and the replica had not recovered after 40 s.
- **Cause.** A transfer ended as soon as its link was silent and a relay seemed to reach the receiver. The relays' pongs lag, so that held in every pause.
- **Fix.** The condition must hold for 2 s.
- **Cost.** A transfer whose link has failed restarts 2 s later.
- **Test.** `TestShortSilencesOfAHopEndNoStream`.
