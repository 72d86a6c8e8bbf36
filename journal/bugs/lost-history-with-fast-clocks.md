# A retry from a lost history with fast clocks can run again

- **Found by** an independent reviewer (a model) of the restore fixes, as a lead. A unit test shows it; it was not run on real processes.
- **Symptom.** A restore loses a move whose target stays down, and the guards' clocks were ahead in the lost period. The retry of a UUIDv7 or ULID that the target admitted, dated over an hour after the resumption, gets a second ticket.
- **Cause.** `MayUnmergedShardHaveRequestID` assumes that the lost history ended before `ResumedAt`.
- **Tried.** Nothing was built. Only the missing shard knows the lost history's last time, so without that assumption every new UUIDv7 and ULID is refused for as long as it is down.
- **Test.** `TestRetryFromALostHistoryWithFastClocksDoesNotRunAgain`, an expected failure.
- **Fix, later.** No embedded time exempts an ID. Deleting the exemption alone would refuse every UUIDv7 for ever if the shard never returns, so the refusal ends `request_id_retention` and an hour after the resumption, which keeps P5 at any clock error.
- **Cost.** While such a shard is down, new UUIDv7 and ULID keys of earlier tenants are refused for up to 25 hours instead of one.
