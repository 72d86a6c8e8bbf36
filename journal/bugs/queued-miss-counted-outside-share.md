# A request that waited past its deadline counted as beyond the slot share

- **Found by:** a developer (a model), in the runs of `wide-requests-starve-beside-lent-load.md`.
- **Symptom:** `report` listed a late request within its share under `outside_share_missed`, which hides a miss that P7 covers.
- **Cause:** A ticket that passes its deadline in the leader's queue is assigned as `borrowed`. The report took that priority for an excess unless the decision itself was late.
- **Fix:** It looks at the time of the assignment.
- **Cost:** None known.
- **Test:** `TestReportKeepsATicketThatWaitedPastItsDeadlineWithinTheSlotShare`.
