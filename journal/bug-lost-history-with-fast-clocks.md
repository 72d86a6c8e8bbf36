# Open: a retry from a lost history with fast clocks can run again

- **Found by** an independent reviewer (a model) of the restore fixes, as a lead. A unit test shows it; it was not run on real processes.
- **Symptom.** A restore loses a move whose target stays down, and the guards' clocks were ahead in the lost period. The retry of a UUIDv7 or ULID that the target admitted, dated over an hour after the resumption, gets a second ticket.
- **Cause.** `MayUnmergedShardHaveRequestID` assumes that the lost history ended before `ResumedAt`.
- **Tried.** Nothing was built. Only the missing shard knows the lost history's last time, so without that assumption every new UUIDv7 and ULID is refused for as long as it is down.
- **Test.** `TestRetryFromALostHistoryWithFastClocksDoesNotRunAgain`, an expected failure.
