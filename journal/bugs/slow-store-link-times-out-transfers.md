# On a slow link to the store, no transfer finishes

- **Found by:** an independent tester (a model) of workers and result stores.
- **Symptom:** Over 16 Mbit/s, 40 of 40 results of 1.6 MB failed at `request_timeout`, after 168 MB were sent. Over 80 Mbit/s, 32 concurrent fetches all failed, and their intact results were credited. After a scale-down, one slow read made a transfer wait 43 s for the stopped worker.
- **Cause:** Each write had 10 s plus 0.1 s a block, and each read 2 s, whatever its progress. Concurrent transfers shared the link, expired together, and began again. A fetch tried the store only once before its worker's timeout.
- **Fix:** Transfers are timed by their last progress. For an upload that is the last read of its body, which `TCP_NOTSENT_LOWAT` ties to the network. A write to a directory shows no progress in its sync, so it gets 1 s more for each block. A read waits while its store sends data to any read, and ends when no request needs it. While the store fails, a fetch alternates between it and the silent worker.
- **Cost:** a read on one dead connection to a working store fails after 30 s instead of 2 s.
- **Test:** `TestUploadReportsProgressAsTheServerReads`, `TestSlowStoreReadHasNoTimeoutWhileItProgresses`, `TestWaitingReadSeesTheProgressOfItsStore`, `TestTransferReturnsToTheStoreSoonIfItsWorkerHasStopped`.
