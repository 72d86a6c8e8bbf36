# The admin API refuses what it cannot check

## Problem

A change without a fencing token was ordered by its arrival, so a delayed `apply --prune` deleted a later tenant ([test](bugs/late-change-without-token.md)).
A guard without a majority served `/v1/status` and `/v1/node` to a revoked token ([test](bugs/isolated-guard-accepts-revoked-token.md)).

## Fencing

Nothing in such a request tells it from a new one, so it gets 428. The guard's fallback, which took tokens for the client, is deleted. A dry run is a read, and needs none.

## Status without a majority

An operator needs the status most when there is no majority, and then no token can be checked. The options were compared by argument.

| Credential | Result |
|---|---|
| None: refuse | `status` fails when it is needed |
| A guard's certificate | Its key also votes and reads the logs, so it does not belong on an operator's machine |
| A token with a short, signed lifetime | It needs a majority to be renewed, so it ends early in an outage |
| **Chosen:** a certificate with the role `operator`, and a token that the stale catalog accepts | The certificate alone allows nothing. Guards use their own to collect each other's reports |

The certificate is found beside the CA's directory, where `cert issue` writes it, so `cluster.json` did not change and the upgrade is one command.

## Cost

- 319 lines added and 125 deleted, with the checks of query parameters.
- Programs that change the cluster make one more request for each change. Released ones break until they do.
- A token's read waits up to 3 s for a fresh catalog, and then gets 503. A browser that opens a guard's dashboard directly sees no stale status; `floorguard dashboard` with the cluster file's token does.
- The holder of a revoked token and of the certificate can still read an isolated guard's status, until the certificate expires.
