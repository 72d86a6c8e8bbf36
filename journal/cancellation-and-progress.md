# What a worker may conclude from its server

`e526c75` is the last commit with the earlier designs. Unless marked as simulated, figures are single runs through a gateway with default flags, on a shared machine.

## A tenant's request as a sign of a slow worker

With a hidden 400 ms prefill in every fourth request, healthy workers returned 29 of 260 requests.

| Option | Result |
|---|---|
| Ask the agent's probe | Not built: an onset must be seen within one first-token time, and the probe takes five on a slowed worker |
| Count a tenant's jobs only after a record of punctual ones | Not built: on a large pool, most tenants have no record on a given worker |
| Limit each tenant's alarms: two, then one in 256 starts; ignore bodies with media | Chosen: 3 of 259 returned |

In the black-box check, whose faults also move requests, the contract with large bodies had 37 of 384 assigned again before, and 13 of 382 after.

A slowdown is rare, so the limit costs little. Late requests for each simulated onset, 300 seeds: 4.61 before and after with one shard, 4.50 and 4.64 with four.
I first let the limit replace the older rule about an earlier, punctual stream. That rule's test showed that it still prevents rejections, so both stay.

## When a cancelled request's slot is free

The black-box check's extra request came from the measurement of the cancel delay, which replaced a closed stream at once. The agent now half-closes, and waits for the server's close.
With default flags that check found 4 of 23,215 executions over the slots before, and 0 of 46,177 in three runs after.

| Server | On a half-close | Source |
|---|---|---|
| llama.cpp | Stops, and closes | Run; cpp-httplib's `is_socket_alive` takes the end of input for a close |
| uvicorn, alone and behind nginx | Closes, and then tells the application, so the measured delay still applies | Run with Starlette: at most 4 of 4 slots in over 400 requests, most cancelled |
| Ollama | Can lose the slot | [worker-hang-detection.md](worker-hang-detection.md); it keeps the timer |
| HAProxy without `abortonclose` | Continues | Run |

HAProxy showed an older fault. Timing a replacement says nothing on a server with more slots than `--slots`: the agent measured 10 ms, and the server ran 67 requests for 4 slots.
A close and a half-close are the same segment, so a unary request that survives one survives the other. The agent now tests that, declares `never`, and the maximum was 4.
A server that closes its side and keeps working, with spare slots, still goes unnoticed.

## Ollama's prompts

Its runner looks at a cancellation only when it delivers a token, and every batch holds a part of every prompt. So a prompt keeps its slot, and each token of any other
slot waits for a batch. The agent freed such a slot after 36 ms, and the next small request took 31.6 s. Beside four long best-effort prompts, in-floor requests timed out.

| Step | Result |
|---|---|
| Declare the longest prompt as the cancel delay | Not built: it ends lending for all requests, and the other slots are still delayed |
| Close only at the first token | The slot is free when the server is: the next request took 9 ms. It saves no deadline |
| A prompt over a quarter of the shortest deadline pins a whole worker beyond the reserve | No request late beside long prompts. Beside a flood of prompts just under the limit, up to 6.3 s for a deadline of 1 s |
| One best-effort prompt at a time, and a limit on their sum for each conforming job | At most 177 ms |

The price is that a pool without a spare worker refuses such prompts. The probe uses random words, which have more tokens than text, so the limit errs low.

- The first probe asked whether any request waited after the closes. A server that only finishes its current batch would have met that too. It now needs a third of the prompts' summed time.
- The time is extrapolated linearly from a prompt of 0.3 s, and attention is quadratic. The estimate for a hidden first token is therefore too early for very long prompts.
- Once unary requests ran as streams, a hung Ollama took over a minute to return. The likely cause was the empty line before a close, which also hides the close during a prompt. Aborts without content now omit it, and the test passes.

## Requests without `max_tokens`

Counting them as over the limit takes the floor from every SDK default, and inserting a limit truncates silently. The slot share was thought to be enough, but it rounds up:
four contracts of one request/s filled four slots, and another contract waited 9.2 s. Such a job is now preemptible once its output exceeds the limit, and the wait is under the 1 s deadline.
For hidden tokens the guard sends a time from its cost model, with a margin of 1.5. Until that model has 16 completions, such a job keeps its protection.

## Unary tokens by default

| Option | Result |
|---|---|
| The server's counters | Not built: they would need a poll every few milliseconds, and Ollama has none |
| A list of servers that are safe to stream | Not built: their fields change with each release |
| Send a request and an invalid one in both forms, and compare | Chosen. Null and empty members that only the unary form has, as in vLLM, are restored. Ollama and the vLLM mock pass; SGLang's `metadata` fails |

Late requests among those that arrive in 14 onsets, with 4 of 16 vLLM mocks five times slower (the slow-workers scenario at a quarter of its speed):

| The slowdown affects | Hidden | New default | Earlier, with the flag |
|---|---|---|---|
| Only requests that start later, as in the simulator | 82 | 44 to 55 in 5 runs, mean 50 | 33 to 50 in 5 runs, mean 42 |
| Running requests too | 13 | 15 | 21 |

Without the limit on alarms, the new default had 36 to 52 in 4 runs, mean 44. So that limit may cost 0.4 requests an onset when a worker slows every 30 s.
The second row was a surprise: tokens gain nothing there, probably because the guard sees running jobs become overdue just as early. About 30 more were running at an onset, and are lost either way.
Streaming only conforming jobs gave 5.1 late requests for each simulated onset against 4.6, so best-effort jobs are streamed too while conforming ones arrive.

Four tokens cannot show every difference. An error of Ollama after the first token loses its message in a stream, and a reasoning parser may treat white space differently.

## What llama.cpp's stream withholds

It sends no event while its output ends in incomplete UTF-8, and its last event has only the token count, even with `verbose`, `return_tokens` and `n_probs`.
Its unary answer is a 200 for one truncated character, and a 500 only for invalid bytes. The first guess was a 500 for both.

| Option | Result |
|---|---|
| Fail whenever a token is withheld | Not built: `max_tokens` that cuts an emoji would fail a valid request |
| Repeat the request in unary form | Not built: a ticket runs at most once |
| Fail from four withheld tokens, which one incomplete character cannot span; otherwise add U+FFFD as the server does | Chosen: 19 of 19 unary comparisons agree, against 9 of the first 18 before |

A chat stream also has no event for markup or a stop string, so there the rule needs a truncated choice without any token event.
Four valid tokens that each end inside a character also fail: the stream has lost whole characters of them.
