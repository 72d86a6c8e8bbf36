# A conforming burst is not preempted

Figures are simulated in virtual time (`internal/guard/dispatch`): 256 slots, a deadline of 300 ms, three seeds, and commits of 3 and 25 ms.

## Problem

A conforming request beyond its contract's concurrency ran as `borrowed`, and could be preempted after two thirds of its deadline.
When four contracts sent their bursts of 400 ms streams at once, 234 and 249 of 7,008 were preempted, mostly for each other. That made no request timely.

Three things cannot all hold for requests of unknown length in a full pool: a short burst starts at once, a long one is never preempted, and the slots' owner is not late.
So the decision moved to the start: a conforming request takes only a slot that it can keep, and otherwise waits (`budget.go`).

## Options

| Slots that a conforming request may take beyond its concurrency | Late, of 55,800: four small bursts without `max_tokens`, floors at 78%, 1 and 4 shards | Runs of 100 in which a contract's turn to 10 s requests makes another late (25 ms) |
|---|---|---|
| Before: any idle one, preemptibly | 0 and 1 (3 ms); 208 and 6 (25 ms) | 7 |
| The *burst slots*, beyond the floors' reserve; any idle one if its `max_tokens` ends it in time | 45 and 68; 322 and 319 | 0 |
| Also all but the shares and 1 standard deviation, if the contract's requests usually end in time | 0 and 0; 6 and 0 | 99 |
| The same with 2 | 0 and 0; 17 and 0 | 85 |
| **That, less the contract's allowance for jobs in transit** | 0 and 0; 16 and 0 | 2 |

No conforming request of these bursts, or of the four bursts of streams, is preempted now.

The wrong guess was that a burst should count toward its contract's concurrency once older jobs end. Every new job of a busy contract was then a burst, which may not pin the reserve, and seven scenarios on workers that cannot cancel missed P7.

## What can still be preempted

[A later fix](bugs/conforming-requests-preempted.md) narrowed both cases.

- The excess of a contract that holds more than its concurrency and all burst slots, and either more than its `burst` or for the slot time of two bursts. That takes a changed floor, a loss of workers, or requests far longer than the contract's earlier ones.
  In the turn to 10 s requests, 125 times its slot share, it was 0 and 466 requests in 100 runs, against 6,272 and 4,457.
- A request with more sequences than its contract's concurrency, when no burst slot is free. No wait would protect it.

## Cost

A contract far beyond its slot share gets half of the burst slots, and not the whole idle pool. With 19 times its share, 1,819 requests completed and 219 timed out, against 2,178 and 0.
On a real cluster, `other-contracts.yaml` passes (one run), and 331 requests beyond their slot share time out, against 202 and 52 preemptions before.

## The wait for a preemption

A request whose `max_tokens` should end it early waited two commits longer before it preempted, and was late if that estimate was wrong. That is removed.
With a commit of 3 ms no scenario changed by more than a point. With 25 ms, useful work under overload fell from 97.5 to 96.7%, and from 95.0 to 91.6% with heavy-tailed requests; preemptions rose from 14 to 198, and from 88 to 526.
