# Arrival order

Two [open bugs](bugs/open-admission-edges.md), both in the known issues, come from arrivals whose order or time the system cannot know.

## The token bucket

The idea was a bucket that errs in the tenant's favor, and grants every request that might conform once the earlier arrivals are known. An unknown earlier arrival can displace a known grant,
and so free a token up to one interval sooner. But an empty bucket is always within one interval of its next token. With depth 1, an interval of 10 and a grant at 6,
each arrival from 7 to 15 conforms under some unknown one. That bucket would grant every in-floor request, and `burst` would bound nothing.
One more token of depth passes the three arrivals of the old test, and fails again as soon as it is empty. Neither was built.

What does hold was checked on 20,000 random sets in random order (`TestReorderedArrivalsCostATenantNoToken`): a tenant within its bucket is never denied,
and one beyond it gets at least as many tokens as in arrival order. The bucket is unchanged.

Six clumps of 250 requests through two gateways, with a `burst` of 48, had 59 to 83 marked as conforming, where a replay in arrival order gives 48 to 51. Each of those was marked.
A batch with earlier arrivals that is decided later takes the same tokens again. That extends P7 to more requests, and admits none beyond the floor.

## HTTP/2 requests through a pause

The kernel has lost their times. The gateway knows its own pauses, so a contract's HTTP/2 request that it reads after one marks the windows from the pause's start to its stamp as incomplete.
Pauses under 100 ms mark nothing: a busy scheduler causes those all the time. The cost is 30 lines, one comparison for each HTTP/2 request, and an incomplete window for every tenant of that shard.
The request can still be refused as above the floor of a window in which it did not arrive.
