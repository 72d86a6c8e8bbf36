# An overlapping restart gave a false `result_expired` for 0.5 s

- **Found by:** an independent tester (a model) of workers, on real processes.
- **Symptom:** 46 to 55 of 500 billed results were `result_expired` during the takeover. A later lookup succeeded.
- **Cause:** gateways reach the next process once it is registered, but it loaded the files only at `LeaseGranted`.
- **Fix:** from `LeaseNameInUse` until the grant, it also loads them before it serves a gateway's new connection.
- **Cost:** those connections wait for the read.
- **Not tested:** a gateway that connected before the save, because an earlier worker had the same address. Its lookups can precede the load, but the process reports no result of an earlier registration as expired before its grant.
- **Test:** `TestGatewayReadsThePredecessorsResultBeforeTheLeaseIsGranted`.
