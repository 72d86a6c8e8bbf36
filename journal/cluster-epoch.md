# Cluster identity, restores and expiring certificates

## The problem

Tried from outside on version 0.2.0: a guard on an earlier cluster's directory became the leader, and usage fell from 100 to 10. After a
restore of all guards under running gateways, 17 of 200 requests completed, ticket IDs repeated, a revoked key worked, and the old archive was
extended with the new history. A worker received prompts 34 s after its certificate expired.

## Identity

| Option | Result |
|---|---|
| A random ID, logged by the first leader after the upgrade | Rejected on paper: the wrong guard can be that leader |
| The ID in the certificate authority's name, alone | Rejected on paper: an old directory has no link to it, so the wrong one adopts it too |
| A hash of the first admin token, alone | Needs no adoption, but cannot tell that a single guard, or a majority, is on the wrong data |
| Both (chosen) | The hash separates old directories at once. The ID is adopted with a majority, and then catches every case at startup |

## The epoch

| Option | Result |
|---|---|
| A counter in `identity.json`, raised by a restore command | Rejected on paper: it misses `--restored` and plain copies, and one backup restored twice gives the same number |
| Gateways and workers reset their state in place | Rejected on paper: every present and future cache would have to take part |
| The high bits of the Raft term, from the wall clock; nodes restart themselves (chosen) | Durable with no new log format, starts exactly when a group resumes, and covers a single shard |

The cost is 15-digit ticket numbers after a restore or a move. A move must start an epoch too, because nothing on the disks tells it from a rollback.

## Lost revocations

| Option | Result |
|---|---|
| Revoke every key | Rejected on paper: it turns one outage into one for each tenant |
| Gateways repeat the revocations that they saw, and `status --check` fails until an acknowledgement | The first design. Revoked admin tokens worked again and could acknowledge the loss themselves; so did API keys if no gateway survived |
| Also suspend everything in the backup (chosen) | A surviving gateway's report ends it for API keys at once. Admin tokens wait for the operator, who proves access with a guard's private key |

A gateway's report may revoke a suspended admin token but never enable one, so a gateway cannot grant admin access or lock the operator out.
A gateway that was itself cut off knows no later revocation; the operator's comparison covers that. Moves suspend nothing, or each migration would be an outage.

## Measurement

Three guards, two workers with a mock model server, six open streams of 900 kB and about 130 requests/s: the streams ended with `guard_unavailable` 0.2 s after the
guards started, requests completed again after 0.6 s, none took over 0.5 s, and 6,673 tickets over two restores were distinct.

## Certificates

Closing a connection at its expiry and dialling again would interrupt the requests on it, also for a renewed certificate. Go's TLS 1.3 has no
post-handshake authentication, so the transport sends the new certificate with a signature over the connection's exported keying material. It costs one
comparison for each frame. The learner's gRPC connection is only closed, because no request depends on it.

## Wrong guesses

- That a non-voter needs no care. It keeps the lost committed entries, Raft never truncates those, and its records would mark the resumed voters rolled back.
- That all listings of one history have the same segment bounds. A replica's unsealed entries can span a seal. The first comparison of histories
  therefore refused 7 of 200 reads beside a running archiver. No unit test had shown it.
- That a 50 ms poll may raise the handshake's epoch. In 2 of 5 restores a gateway received the new epoch's catalog first, so its report was
  ignored. The epoch now rises before the catalog is published, and a connection of an earlier epoch is sent no catalog while it closes.
- That the archive needs the epoch. Comparing the hash chains and the control entries is stricter, and lets an archive continue after a move that lost nothing.
