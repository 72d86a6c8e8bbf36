# `apply` printed `floor_bytes_per_second unlimited` for a contract with a rate

- **Found by** an independent tester (a model) who ran the product as a provider would.
- **Symptom.** `GET /v1/contracts` showed 8388608 for the same contract.
- **Cause.** `apply` printed the rate only if it was below the floor times the size limit.
- **Fix.** It always prints the rate.
- **Cost.** None.
- **Test.** `TestApplyShowsTheByteRateThatGatewaysReserve`.
