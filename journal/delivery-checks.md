# Checking delivered output

## Problem

All three checkers accepted any bill for a cancelled stream that had produced a token, "because output can be in flight", and any `result_expired`. The product
billed streams of which no client had received a byte, and lost billed results, and every check passed. Their requests also took 40 ms and a few bytes.

## What a client's record can prove

| Checker | Content counts as written if | A result counts as delivered if |
|---|---|---|
| Simulation | The gateway wrote it before the client left. This is exact | A connected client received all of it. The run ends by asking for every other result |
| `bench` | A client received it, or the first token existed within `max_lag` plus `clock_tolerance` of the end of a connection | The same, with the end of the execution |
| Black-box | The same, with the plan's tolerance | The same; the checksum of all choices must equal the model server's |

Over TCP a client cannot know what was in flight when it closed. A tolerance of 500 ms would excuse every request of 40 ms, so the black-box workload has
clients that leave 700 ms before the first token, and the test fails if it sees none. `bench` catches the case only in scenarios whose first token takes over 60 ms or so.

## What the rules found before the product's fixes

| Rule | Black-box, one run | Simulation |
|---|---|---|
| A cancellation is billed without delivered content | 54 of 205 at 05e2e58 | 7 of 500 seeds |
| A billed result is lost on a live worker | 17 of 7,411 at 05e2e58 | 289 of 500 seeds |
| An abandoned stream runs to its end | 17 of 187 | 12 of 500 seeds |
| A retry is shed instead of reaching its ticket | 48 of 399 at 05e2e58 | 236 of 1,000 seeds |
| A gateway that receives nothing uses a floor | Not found | 124 of 1,500 seeds |

## What failed

- The first rule for a gateway without input compared each window's count with its floor, as P1 does. It found the old behavior in 1 of 1,000 seeds, because few windows
  have both a full floor and such a gateway. The rule is now about the ticket itself. Its first form was wrong for a gateway that was also paused (seed 52).
- The witness first sent a role event at the start of every stream. 05e2e58 took that for output and cancelled at the first departure, so the stream that runs on after
  a retry never occurred. Two thirds of the long streams now send nothing before their first token.
- The witness first put the total of all choices in each event's usage. vLLM counts only the event's choice, and the agent added them up: 186 tokens billed for 63.
- The bound of 5 s after a gateway's death blamed tickets that a retry had taken over, and those of a gateway that had only lost its workers. Both were best-effort tickets in a long queue.
- Long requests first had a token every 4 ms. Tokens of 20 ms keep the durations and sizes with a fifth of the events, but saved little of the test's CPU time.
- Pinned to 2 cores of a machine that other work kept at a load of 15 to 35, 6 of 8 runs broke a time limit (`decision_timeout` by up to 0.4 s beyond the tolerance, or P7) in the
  seconds after all guards restarted, with both cores fully busy. Unpinned runs passed. The earlier workload broke no time limit in 3 such runs, one of them with 05e2e58.
  Late requests waited up to 3.6 s for their first assignment; [one cause](cut-off-gateway.md) was the partition of a gateway from the workers. No limit was changed, and 2 idle cores were not tried.
- Once, SIGTERM to a worker took about a minute, just after a gateway had been cut off from it. A worker counted the readers of each result, and an acknowledgement lost with its connection
  left the count above 0 for the whole read timeout. Readers now belong to a connection, and end 3 s after their last read once it has closed.

## Lag that the cluster causes

`bench` called a run void when its generators lagged, even if the cluster had taken their cores, so a slower build could not fail. Lag is now a failure if the run's own processes used 80%
of the cores in some 5 s of that phase, and the nodes more than the generators. The 80% is a judgement, not a measurement. A cluster that `bench` did not start is never blamed, since it may be on other machines.
