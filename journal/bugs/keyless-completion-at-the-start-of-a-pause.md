# A keyless request that completed within 250 ms of the start of its gateway's pause was billed

- **Found by** an independent tester (a model) of keyless requests.
- **Symptom:** 36 of 36 requests of 240 ms were billed, although their clients had left during the pause without a byte.
- **Cause:** `needsClientConfirmation` trusted a frame that was up to 250 ms old. That also billed the completions just after the failure of a gateway's machine.
- **Fix:** The worker withholds every keyless completion until the gateway's next frame. Asynchronous requests and those with a key do not wait.
- **Measured** on real processes, on 4 cores of a shared machine:

  | Case | Before | After |
  |---|---|---|
  | Billed in the case above, of 36 | 36 | 0 |
  | Billed but not delivered after the failure of a gateway's machine, with 100 clients and requests of 100 ms | 88, 86 | 1, 0 |
  | Over a deadline of 200 ms before that failure, of about 6,500 | 0, 1 | 0, 0 |
  | Over a deadline of 100 ms, of 80,000 requests of 60 ms at 10,000 a second | 18,826, 18,112, 24,904 | 42,952, 452, 4,035 |
  | The same, of 8,000 at 1,000 a second, while another tenant sends bodies of 900 kB | 4, 656, 88 | 192, 0, 18 |

- **Cost:** One round trip between gateway and worker for each keyless request, or less if another frame arrives first. The leader learns of the free slot that much later.
  The last two rows show neither harm to deadlines nor its absence: the machine's load average reached 69, and both builds missed deadlines.
  Three more alternating runs on 13 less busy cores, on loopback at 10,000 requests/s, had medians of 68 to 74 ms before and 70 to 73 ms after. One run of each build had about 1,600 late requests, and the others none.
  From reading, a short job now shares two costs of a longer one. If its gateway pauses before that frame, it also waits for the resume period.
  If `request_timeout` passes or its worker fails during the wait, it fails, unbilled.
- **Open:** A gateway can die between its confirmation and its response (`keyless-completion-after-gateway-death.md`). `TestKeylessJobWhoseGatewayDiesAfterItsConfirmationIsNotBilled` is expected to fail.
  Any frame confirms, even one that was in transit at the completion, so a slow link widens that interval.
- **Test:** `TestKeylessJobThatCompletesAsItsGatewayPausesIsNotBilled`, `TestKeylessJobThatCompletesAsItsGatewayDiesIsNotBilled`. Four tests now send a `Pong` after the completion, and keep their assertions:
  `TestOrphanWhoseResultWasSentIsBilled`, `TestCompletionOfAnOrphanIsReportedWithoutAnotherStop`, `TestCompletedOrphanIsBilledIfItsClientCanGetIt` and `TestResumingGatewayConfirmsNoEarlierJob`.
- **Review:** An independent tester (a model) found no new wrong bill, and measured these costs for short keyless requests. The fix stays, because the wrong bill was worse.
  With a round trip of 40 ms, the median rose from 155 to 194 ms, and on a starved gateway from 582 to 1,021 ms. If the gateway was paused and cut off for 4 s, all 32 failed, unbilled.
  After a pause of 4 s, the slowest took 5.1 s instead of 4.1 s. `TestResumePeriodDelaysNoJobWhoseClientWaits` is expected to fail for that.
