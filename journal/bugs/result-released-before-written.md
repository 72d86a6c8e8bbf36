# A result was released while it still waited in a gateway

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A client read 1.3 MB slowly while its worker and then its gateway restarted gracefully. It was cut, and its retry got `result_expired`.
- **Cause:** The gateway told the worker "fetched" when the last block entered its own buffers, which hold up to 1 MiB for each client. The worker then
  had the result only in its cache, which it neither protects nor saves.
- **Fix:** The Ack waits until the kernel has accepted the last byte. If the connection or the HTTP/2 stream ends first, the worker keeps the result.
  A reader that has the last block also keeps it until that Ack, past the retention; it used to for only a minute.
- **Cost:** One allocation for each response, and a second lock in each round of the gateway. A stopping worker also waits for a slow reader's last MiB.
- **Test:** `TestResultThatWaitsInAGatewayIsNotReleased`, `TestWriteIsCompleteOnlyOnceTheKernelHasTheResponse`,
  `TestHTTP2WriteIsCompleteOnlyAfterItsLastFrame`, `TestReaderOfTheLastBlockKeepsTheResultUntilItsAck`.
