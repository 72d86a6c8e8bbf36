# A keyless request that completes within 250 ms of the start of its gateway's pause is billed (open)

- **Found by** an independent tester (a model) of keyless requests.
- **Symptom:** 36 of 36 requests of 240 ms were billed, although their clients had left during the pause without a byte.
- **Cause:** `needsClientConfirmation` trusts a frame that is up to `maxUnconfirmedSilence` old.
- **Tried:** A build that withholds every keyless completion until the gateway's next frame. On real processes, on 4 cores of a shared machine:

  | Case | Current | Attempt |
  |---|---|---|
  | Billed in the case above, of 36 | 36 | 0 |
  | Billed but not delivered after the failure of a gateway's machine, with 100 clients and requests of 100 ms | 88, 86 | 1, 0 |
  | Over a deadline of 200 ms before that failure, of about 6,500 | 0, 1 | 0, 0 |
  | Over a deadline of 100 ms, of 80,000 requests of 60 ms at 10,000 a second | 18,826, 18,112, 24,904 | 42,952, 452, 4,035 |
  | The same, of 8,000 at 1,000 a second, while another tenant sends bodies of 900 kB | 4, 656, 88 | 192, 0, 18 |

- **Why it is not included:** It removes the 250 ms for pauses and failed machines, but adds up to one round trip to every keyless request, and its effect on deadlines under load is unknown.
  The last two rows show neither harm nor its absence: the machine's load average reached 69, and the current build missed deadlines too.
- **Next step:** Repeat those rows on an idle machine and on a slow link. Four tests in `worker/core` expect a short keyless job to complete without a `Pong`, and fail with the attempt:
  `TestOrphanWhoseResultWasSentIsBilled`, `TestCompletionOfAnOrphanIsReportedWithoutAnotherStop`, `TestCompletedOrphanIsBilledIfItsClientCanGetIt` and `TestResumingGatewayConfirmsNoEarlierJob`.
- **Test:** `TestKeylessJobThatCompletesAsItsGatewayPausesIsNotBilled` is expected to fail.
