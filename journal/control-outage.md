# Must an outage of the control group stop admission?

**Problem.** A gateway admits nothing once its catalog is 1 s old (`MaxCatalogAge`), and a shard's reservations last 2 s. So the control group is the one failure that all cells share.
An election does not reach those limits; only the loss of its majority, or of the route to it, does.

**Answer: yes, under the present promises.** A node that hears nothing cannot tell "control is down" from "control works, and I am cut off". In the second case control may have committed
a revocation, which must hold everywhere within 1 s, or removed a dead worker's capacity, which P3 requires within 2 s. The options were reasoned, not built:

| Option | Why not |
|---|---|
| Raise `MaxCatalogAge` to the lease's 2 s | Gains 1 s, and doubles the time for which a revoked key works |
| `key revoke` waits until every gateway has acknowledged or its lease has ended | The revocation is then as slow as the tolerated outage, whenever one gateway is cut off. That is when it matters |
| Admit only best-effort requests on a stale catalog | Keeps P3, but not revocation, and it serves exactly the tenants without a promise |
| A majority of the voters attests that nothing newer is committed | A majority that can attest can also elect a leader. It helps only if their disks stall |
| A majority of all guards attests it | Control would need their leave to commit, so they would be its quorum. That is a control group with more voters, which exists |
| Each cell keeps its own keys and capacity | Removes the shared failure, but also global reservations (P1 with a skewed load) and small shared pools |

What does reduce the risk: five voters in different cells, and an outage that ends when the majority returns. [worker-search.md](worker-search.md) has what the workers do then.
