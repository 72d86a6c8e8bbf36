# A burst of large bodies closed the link to a worker

- **Found by** two independent testers (models), of clients and of stress.
- **Symptom.** Of 144 conforming requests of 8 MB, sent 48 at once over 1 Gbit/s, 111 failed with `timeout` or `gateway_lost`. Another tenant's small requests took up to 3.7 s.
- **Cause.** A gateway wrote each body at once, as one frame. At 128 MiB of unsent output the connection closed, and all bodies were written again.
- **Fix.** A body of 16 KiB or more precedes its dispatch in blocks, which the worker acknowledges. Their window follows the link's delay, as that of output reads does.
  Priorities and tenants share it. In the same runs no request failed, and the small ones took at most 0.14 s.
- **Test.** `TestBodiesUseTheLinkWithoutOverflowOrFailureReport`, `TestLargeBodiesDelayNoOtherTenantOrHigherPriority`.
- **Cost.** Two new frame types, and one more copy of such a body on the worker. A link carries at most 4 MiB of them in each round trip, and a new link starts at 256 KiB.
  For smaller bodies, see `small-bodies-overflow-worker-link.md`.
