# A worker whose link dropped large packets stayed live

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** One of three workers lost every packet above 1,400 bytes for 20 s. It stayed live, and two conforming requests of 3 KB waited for 20.2 and 17.6 s. The second was sent 2.6 s into the fault.
- **Cause:** Heartbeats and pings are small. A ticket moves only after the worker has fenced it, and the guard's `Stop` needs a new connection, whose TLS handshake has large packets too.
- **Fix:** Every other heartbeat, and its answer, carries 1,500 bytes of padding (cluster version 1). A lost one blocks its connection, no new handshake succeeds, and the lease expires as for any worker that is cut off.
  In three runs no request that was sent after 0.2 s was late. The one or two before that failed with `worker_lost` after 3.2 to 3.8 s.
- **Not built:** Padding in each heartbeat doubles the bytes, and in one of five it takes up to 2.7 s, where 2 s are promised. A smaller TCP segment size would carry the requests, but needs a guess of the path's MTU.
- **Cost:** 3.75 KB/s for each worker process and direction: 7.5 MB/s for 2,000. With an MTU of 1,500 a padded message has two segments. Summaries have no padding, and neither have the heartbeats that follow an unanswered one.
- **Limits:** A path that carries 1,500 bytes but not jumbo frames is not tested. Nor is the worker's listening port, so `TestWorkerWhosePortDropsLargePacketsStopsCounting`, which is the earlier test under a new name, is still expected to fail.
  That needs a way for gateways to withdraw capacity, which an overloaded gateway would use on healthy workers.
- **An attempt at the port** (`experiments/worker-probes-its-own-port.patch`): the worker sends 1,500 bytes to its advertised address every 100 ms, and sends no heartbeats while that times out. The test passed in 3 of 3 runs.
  It was not kept, because it works only where that address is a proxy's, as in the test. Linux routes a host's own address over loopback (`ip route get`), past any faulty link.
  By reading, a worker or proxy that is busy for 300 ms would also withhold heartbeats. A probe has to come from another machine, which was not built.
- **Test:** `TestWorkerWhoseLinkDropsLargePacketsStopsCounting`, for each direction, and `TestEveryOtherAnsweredHeartbeatIsPadded`.
