# Go's HTTP/2 client lost its connection by reading

- **Found by** two independent testers (models), of clients and of stress.
- **Symptom.** With reads of 4 KiB, 19 of 20 responses of 12 MB ended in GOAWAY ENHANCE_YOUR_CALM, with every other stream of the connection. All were billed.
- **Cause.** Each DATA frame earned four control frames, and the client answers it with eight WINDOW_UPDATE frames.
- **Fix.** A WINDOW_UPDATE is free while the sum of such increments is within what DATA frames took from the windows.
- **Test.** `TestHTTP2WindowUpdatesThatAnswerDataCostNoCredit`.
- **Cost.** None measured.
