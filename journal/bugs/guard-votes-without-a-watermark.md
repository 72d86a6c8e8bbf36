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

## A sync before each acknowledgement, measured

`experiments/synced-watermarks.patch` has two designs, which `WATERMARK_SYNC` selects, and two tests. Each cell has three alternating runs on 3 shared cores of an overloaded machine, with all logs and watermarks on one disk.

| | Background sync (released) | `serial`: after the log's | `parallel`: beside the log's |
|---|---|---|---|
| A rollback of the last write before a power loss is detected | 0 of 5 | 5 of 5 | 5 of 5 |
| Replicas that take an unfinished write for a rollback | 0 of 3 | 0 of 3 | **3 of 3** |
| `BenchmarkCommit`, 128 bytes, p50 ms | 0.38, 0.34, 0.63 | 1.08, 1.10, 0.96 | 0.49, 1.10, 1.00 |
| 8 KiB, two in flight, p50 ms | 1.03, 0.81, 0.84 | 1.62, 2.12, 1.36 | 0.95, 1.55, 1.31 |
| The same, commits a second | 1,180, 1,544, 1,632 | 784, 753, 1,223 | 1,420, 970, 1,152 |
| `bench` at 2,894 attempts a second, commit p50 ms | 3.0, 3.2, 2.8 | 4.3, 6.0, 4.6 | 3.6, 3.4, 3.8 |
| The same, admitted a second | 2,735, 2,862, 2,894 | 2,861, 2,842, 2,894 | 2,894, 2,839, 2,894 |

The first released run of `bench` failed its verdict, and the other eight passed. At 4,891 attempts a second the cores were saturated: all designs admitted between 667 and 3,531, so the highest rate of decisions is unmeasured.

`parallel` is wrong: a crash in a write leaves the watermark ahead of the log, so a power loss of a busy group can put every replica into recovery.
`serial` closes the window, but a commit takes 1.5 to 3 times as long, and waits for the watermark's disk, by default the machine's own.

**`serial` is now the product's behaviour** (`TestRollbackOfTheLastWriteBeforeAPowerLossIsDetected`, which failed 3 of 3 runs before). That supersedes the remainder and the cost in the list above.
At the peak in plaintext, three alternated pairs of runs cannot show its cost: all six failed, and five had 5 to 37% steal. The one without steal had the sync. It had an added p50 / p99 of 43 / 77 ms in the phase `peak`, all on time,
and then one gateway stalled for 1.2 s in two phases (98.8% on time), which was not traced. Two runs with and without the sync at 4 to 5% steal had 46 / 89 and 45 / 96 ms. A slow watermark disk was not measured.
