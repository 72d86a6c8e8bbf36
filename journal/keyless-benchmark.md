# Checking requests without a key

## Problem

The checker found a request's audit records by the number hidden in its `Idempotency-Key`. Most real clients send none, and their billing differs: an undelivered
completion is credited. A gateway that dies before the first header leaves the client with neither a request ID nor a ticket.

## Options

| Option | Why not, or cost |
|---|---|
| Log a client's tag in the audit record | It changes the product and its log for a tool |
| Join only by response headers | It misses exactly the requests that need credits |
| **Join by the ticket in a response or an execution record; pair the rest by tenant and arrival time** | Kept |

The execution record has both the ticket and the body's `user`, so everything that ran or was answered joins exactly. Pairing by time concerns only tickets that never ran
and refusals that nobody saw, or a run whose record a worker's crash lost. A wrong pair can change which P7 exclusion or which gateway's death applies, but no count of a window.

## Cost

One more pass over the partitions, and a map entry in memory for each keyless request; the largest run, of 163,000 requests, nine in ten keyless, was checked in 1 s. A run with faults waits 35 s for credits.
A client with `X-Request-Id` looks its ticket up, as P4 needs; real SDKs do not. In one run of `faults/keyless.yaml`, 3,359 requests had 25 credits and no violation.
