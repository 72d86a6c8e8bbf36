# A small contract's handshakes starved another's, and shed all best-effort work

- **Found by:** an independent tester (a model) of the system's limits.
- **Symptom:** A tenant with a floor of 1 request/s dialed 800 times a second from 16 addresses. A contract without keep-alive then lost 10 to 31% of its conforming requests.
  With 1,000 dials a second from one address, an unrelated best-effort tenant was served 0 of 1,000 requests.
- **Cause:** Any number of handshakes was preferred if their address had one reserved connection, and each address had its own turn. The rule that sheds while preferred handshakes wait made that worse.
- **Fix:** The floors of an address's tenants pay for its preferred handshakes: two for each request of a floor, at least 8 a second, and those of 2 s at once. A tenant's addresses share one turn. The rest has the priority of any other client.
  The contract then had no late or failed request of 1,400, and the best-effort tenant 1,000 of 1,000 (one run each). With keep-alive and exactly at its floor, 1 of 2,000 was not assured, against 3% before.
- **Cost:** A contract that dials for more than twice its floor has no priority for the excess, in-floor requests included.
- **Remains:** A client that shares a contract's address spends that contract's handshakes. With a floor of 200 and an RSA certificate, that still sheds all best-effort work.
  A handshake does not show whose it is. Judging the address by its first requests would protect best-effort tenants at the contract's expense, so it was not built.
- **Test:** `TestSmallFloorPaysForFewPreferredHandshakesFromAllItsAddresses`, `TestAddressOfManyContractsHasThePreferredHandshakesOfAll`.

## Regressions of the first version, and of the eviction

An independent tester (a model) of the change found four, each with clients that dial for every request during another's flood. After the fixes below, each script had no failed or late request (one run each).

| What happened | Cause | Fix |
|---|---|---|
| 150 to 164 of a token floor's 800 requests failed | Its `max_concurrency` was taken for a rate, and the excess had no priority | The excess has a class of its own, between the preferred and the normal one, which sheds nothing |
| A tenant's `flex` dials from another address made 73 to 78 of 400 fail | Any request made its address spend the budget | Only an in-floor request does |
| 42 to 48 of 100 failed if the address had no open connection, against 12 before the eviction | An address was forgotten with its last connection | Up to 4,096 are kept for 10 minutes |
| A floor of 1 still filled `--max-connections` | The eviction spared its addresses | It spares no excess |

So the cost above is now a smaller share for the excess. Tests: `TestHandshakesBeyondTheBudgetStillPrecedeThoseOfOtherClients`, `TestOnlyAnInFloorRequestMakesItsSourcePreferredAndRetained`.

Another tester found a regression of those fixes: an address with only an idle, authenticated connection had no priority, and 5 to 9 of its 40 first requests were late or failed. All such addresses now share one turn of the excess, and none was late
(`TestContractsSourceWithoutAnInFloorRequestPrecedesOtherClients`). A small contract's excess still takes two thirds of the handshakes from best-effort clients, which lost 18 to 26% of their requests.

A tester of the clients then broke that shared turn: one address of a contract that sent only `flex` requests, on 1,200 new connections a second, made 2 to 4 of another contract's 30 first requests wait over 4 s.
Each such address now has its own turn (`TestContractsSourcesWithoutAnInFloorRequestDoNotShareAQueue`). The script failed twice before and passed twice after, with a p99 of 101 and 94 ms.
**Cost:** a contract with many such addresses takes more of the excess handshakes. Those that a floor needs still go first.
