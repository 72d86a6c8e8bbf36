# `outside_share` rests only on measurements

## Problem

`outside_share` excuses a missed deadline. A leader set it from `max_tokens` or from the cost model, and `report` also inferred it from any timely assignment of `borrowed` priority, which a prediction causes too.
A burst of short requests with a generous `max_tokens` was thus blamed on its tenant.

## Options

| Option | Result |
|---|---|
| Remove only the test on `max_tokens` | Not enough: the cost model's prediction and the report's inference would still set it |
| Decide at the outcome, from the measured execution | Not built: it needs the share at the time of each assignment in the log |
| Keep only the contract's measured slot time and missing completions, and read only that flag from new entries | Chosen |

## Cost

The first long requests of a contract are counted within its share, until one completes or they outlast other completions. The error is in the tenant's favour. Scheduling is unchanged, so such a burst still runs as
`borrowed` under a new leader. The scheduler lost 10 lines.
