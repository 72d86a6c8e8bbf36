# A gateway's memory had no bound on the sum over tenants

- **Found by:** an independent tester (a model) of the system's limits.
- **Symptom:** 40 contracts sent bodies of 900 KB within their floors, to slow workers. A gateway with 2 GiB reached 2,700 MiB.
- **Cause:** Each tenant's 256 MiB came in addition to the pool. Unread output was limited for each tenant only, `--best-effort-bytes` ignored the memory's size, and a pooled buffer could have twice the size that was charged.
- **Fix:** In-floor requests share half of the memory, best-effort ones an eighth, and unread output an eighth. An eighth of the in-floor part is reserved, half equally and half by the requests that each tenant's floors keep open.
  In the rest, and in the output, what a tenant must leave free grows with what it holds, so the heaviest are refused first. Once bodies hold a 16th of the memory, they get buffers of their exact size.
  The limit that a gateway reports for `apply` is what one tenant can reach alone.
- **What failed:** At first a tenant left a quarter of its own holding free, and the reserve followed only the floors. An independent tester (a model) stalled the uploads of six tenants in turn, each of which took
  four fifths of what the previous one had left. A seventh with a small floor then had no room for one body. A tenant now leaves 16 times what its other requests hold, up to an eighth of the shared part.
  About 50 such tenants can still fill that, which leaves the others their reserves.
  The same tester let 12 best-effort tenants leave responses unread, which reset a contract's HTTP/2 streams for the same reason. The output now has that rule too, and half of it is only for contracts.
- **Not chosen:** that `apply` checks the sum of all demands. A default contract may use 128 MiB, so a gateway with 2 GiB could have eight, although healthy workers leave it at 81 MiB.
- **Result:** The same load reached 1,773 MiB, which is the garbage collector's limit. With 4,000 contracts that sent in-floor bodies of 530 KB and `flex` bodies, and left embeddings unread, it reached 1,797 MiB
  under an `RLIMIT_DATA` of 2 GiB, and a bystander's requests were all on time. No control group was used.
- **Cost:** When the sum is full, in-floor requests of the tenants that hold the most get `guard_unavailable`. One tenant's limit on 2 GiB is 784 MiB instead of 1,280. An in-floor request makes about six more atomic additions.
- **Tests:** `TestInFloorBodiesOfAllTenantsStayWithinHalfOfTheMemory`, `TestTenantsThatFillTheMemoryInTurnLeaveRoomForLargeBodiesOfASmallContract`, `TestTenantAloneReachesTheLimitThatApplyChecks`, `TestUnreadOutputOfAllAccountsStaysWithinTheLimit`.
- **Regression of that fix.** An independent tester (a model) of the late fixes let contracts stop reading, which reset the responses of a best-effort tenant that did read, because the contracts' output
  counted against the half that is open to best-effort tenants. `TestContractsThatStopReadingLeaveRoomForAReadingBestEffortTenant` covers it. No further tester has tried this change.
