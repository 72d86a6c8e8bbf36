# After a log was cut, new request IDs ran and billed twice

- **Found by** two independent testers (models), of storage and of recovery.
- **Symptom.** After `--restored` on a damaged log, 1,000 of 1,000 retries of new requests ran again. The restore of a backup taken during a catch-up had the same effect.
- **Cause.** The archive was ahead of the log, and ignored each new generation whose number it already had.
- **Fix.** At every start, the archive takes the generations after the snapshot from the log again.
- **Test.** `TestRequestIDsFollowACutLog`, `TestRewoundArchiveStoresAndExportsTheNewHistory`.
- **Cost.** A restart writes those generations again. IDs of the lost history [are ignored](lost-request-answered-as-billed.md). IDs that an earlier release dropped before its last snapshot are not recovered.
