# A guard that could not write its watermark still voted

- **Found by:** an independent tester (a model) of the operator's procedures. The last 200 ms were a documented limit.
- **Symptom:** With a full watermark disk, a guard started and passed `status --check`. A later rollback of its data volume, while another guard was down, lost 50 of 60 acknowledged bills.
  With a working watermark, a rollback of the last 200 ms before a kill was undetected too.
- **Cause:** A background loop wrote the watermark, and only logged its failure. The start checked `access(W_OK)`, which a full disk passes.
- **Fix:** The watermark is part of a write. Opening a replica syncs it, or fails. The writer overwrites it after each batch is durable and before that is acknowledged, and retries a failure as it does for the log.
  The sync stays in the background, and its failure also stops acknowledgements. A deleted directory is created again.
- **Options:** A sync before each acknowledgement would put a second disk's flush in series with every commit. The write to the page cache already outlasts a kill of the process and a rollback of the data volume.
  Only a rollback of the last 200 ms *together with* the machine's power loss remains. Writing the watermark beside the batch, to hide that flush, would turn each torn write into a recovery.
- **Not possible:** A rollback of the whole machine takes every local record with it, and a watermark directory that was temporary looks like one that the operator has deleted. Only a peer that saw the lost writes can tell.
  Recovering after every start without a watermark would stop a cluster of such containers whenever one guard is down and another restarts.
- **Cost:** One `pwrite` of about 100 bytes for each batch: 2.9 to 3.3 µs with its encoding (`BenchmarkWriteWatermark`). A guard whose watermark disk fails is now unavailable.
- **Test:** `TestReplicaDoesNotStartWithoutAWatermark`, `TestReplicaAcknowledgesNothingWhileItsWatermarkFails`, `TestRollbackOfTheLastWriteBeforeACrashIsDetected`.
