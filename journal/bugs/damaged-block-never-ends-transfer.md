# A transfer with a damaged block never ends

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** After its worker had stopped in order, a lookup of a result with one damaged byte got a part of the body, and then nothing for 200 s. The bill stayed. Two clients of a gateway that was cut off from a live worker waited in the same way.
- **Cause:** The fetch waited 60 s for the worker, and read the store again. By then its delivery lease had ended, so it asked for the ticket's state and started over, although it had nothing to deliver.
- **Fix:** Only a read with output needs the lease, and a fetch that has found its result in a store resumes there. A slow read has the same loop, so it returns the blocks that it has after 5 s.
- **Cost:** none.
- **Test:** `TestTransferWithADamagedBlockEndsAlthoughItsWorkerHasStopped`, `TestFetchThatHasWaitedForALiveWorkerResumesAtTheStore`.
