# An expired lookup renews a result of the lost period

- **Found by:** an independent tester (a model) of saved results.
- **Symptom:** After a downgrade to 0.2.0 and a second upgrade, polls of a ticket with a reused ID kept a drained worker running 85 s after SIGTERM, with a limit of 20 s.
- **Cause:** An `Ack` had no window, so the one after a `result_expired` restarted the retention of the other ticket's result.
- **Fix:** An `Ack` carries its ticket's window, and applies only to an output that matches it.
- **Cost:** 5 bytes in each `Ack`.
- **Tests:** `TestAckAppliesOnlyToAResultOfItsWindow`, `TestEveryAckHasTheTenantAndWindowOfItsTicket`.
