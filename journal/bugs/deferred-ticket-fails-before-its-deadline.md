# A deferred assured ticket times out before its deadline (open)

- **Found by:** an independent tester (a model) of clients' histories.
- **Symptom:** Assured tickets of a gateway that reached no worker got `timeout` after 143 to 463 ms, with a `deadline_ms` of 600.
- **Cause:** [The oldest one fails](cut-off-gateway-exhausts-max-concurrency.md) when a request on another gateway finds the contract at its `max_concurrency`.
- **Tried:** Failing it only after its deadline (`experiments/deferred-tickets-keep-their-deadline.patch`). Each of two gateways got 30 requests a second, under a limit of 9, while one was cut off:

  | Of 200 requests on each gateway | Timeouts before the deadline | Healthy gateway's requests that were not assured |
  |---|---|---|
  | Unchanged, two runs | 100 and 12 | 0 and 0 |
  | With the patch, one run | 0 | 15 |

  No request of the cut-off gateway completed in any run. The patch only delays their failure, and takes the floor from requests that can be served, so it was not kept.
- **Why no rule keeps all promises:** With the limit full of such tickets, the leader must fail one, deny the new request its floor, or admit beyond `max_concurrency`.
- **Test:** the expected failure `TestDeferredTicketWaitsForItsDeadlineAtMaxConcurrency`.
