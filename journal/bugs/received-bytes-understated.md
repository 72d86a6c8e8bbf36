# A client with a small receive buffer was cut after 30 s

- **Found by:** an independent tester (a model) of the core, in an unreleased fix (`slow-reader-cut.md`).
- **Symptom:** Up to 15 of 20 steady readers at 2.5 to 3 KiB/s lost their responses. Now none do.
- **Cause:** The part of a 64 KiB write that the kernel had accepted counted as waiting twice.
- **Fix:** The socket counts the accepted bytes at each system call.
- **Cost:** One atomic addition for each write.
- **Test:** `TestEveryByteThatAClientHasReadCountsAsReceived`.
