# `apply` accepted floors beyond a guard that leads several shards

- **Found by:** a review (by a model) of `../decision-capacity.md`.
- **Symptom:** One guard with one thread led four shards, and `apply` accepted floors of twice what that thread can decide.
- **Cause:** Each shard was compared with the estimate of a whole guard.
- **Fix:** A guard also reports the rate of all its cores (cluster version 1). `apply`, `shard move` and `status` compare it with the floors of the shards that the guard prefers to lead,
  plus those that it can take over from any one other guard. An election can give it all of those, so an even split was not assumed.
- **Cost:** A few bytes in a pong. The check adds each shard's highest floors to come, even if those are in different periods, and uses each guard's own estimate, so one slow guard bounds its shards. So it can refuse floors that would fit.
  It does not run before `upgrade finalize`, and ignores a guard's work as a follower. A change of the replicas is not refused; `status` reports its deficit.
- **Tests:** `TestApplyRefusesFloorsBeyondAGuardThatLeadsSeveralShards`, `TestFloorsMustFitAGuardThatLeadsAFailedGuardsShardToo`.

## Open: connections

A contract holds its rate times its requests' duration in HTTP/1.1 connections, on the gateways that a balancer chooses. It states neither the duration, nor the protocol, nor whether it sends asynchronous requests.
The contract of `long-contract-fills-connections.md` fits with requests of 2 s and not with those of 8 s, and `apply` has the same input in both cases. A bound from the deadline would refuse the first,
and one from the slots would refuse every pool that is larger than one gateway. `TestInFloorRequestsBeyondTheConnectionLimitAreAdmitted` is expected to fail.
