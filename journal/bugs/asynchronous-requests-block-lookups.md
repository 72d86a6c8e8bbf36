# One tenant's asynchronous requests blocked all others' lookups

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With 1,600 running asynchronous requests and `--max-connections 2000`, an idle gateway answered 429 to every lookup and DELETE. Another tenant lost a billed result, and was billed for a request that it tried to cancel.
- **Cause.** A request counted as a connection after its 202, and lookups had only the best-effort pool.
- **Fix.** A request stops counting when it has its 202, or its client has left or been evicted. While the pool is full, queries share a reserve of 1/32 of the connections.
  A first version gave each tenant its floor of queries; a reviewer (a model) showed that a large contract's long polls then took every connection.
- **Cost.** Only memory now limits the requests without a client, as it does those of HTTP/2.
- **Test.** `TestAnsweredAsynchronousRequestHoldsNoConnection`, `TestEachTenantKeepsAShareOfQueriesOnAFullGateway`.
