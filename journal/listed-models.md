# Models apart from pools

## Problem

A model was a pool of workers. Every tenant could list and call another's fine-tune, and a second name needed its own workers, which divided the slots.

## Design

`ModelID` stays the pool: capacity, floors and scheduling are unchanged. A `ListedModel` is a name, with an access list, and either a pool and a backend name, or routes.
The gateway resolves the name. The attempt, the log and the ticket carry the adapter, and the ledger bills it in an account of its own.

| Question | Options | Choice |
|---|---|---|
| The adapter's ID | A separate ID type, or the pools' counter | The first version had a separate type. Closed tickets, credits and usage rows would each have needed a second field, in three stored formats. With one counter they only hold another ID |
| An adapter as a `catalog.Model` without workers | It would have given names to the audit log for free | No: the reservations, the plans record and status walk that list, and adapters come in thousands |
| A retry after the alias has changed | Hash the request ID to a route, or take the model from the ticket | Both. The hash alone fails when the weights change. The body's hash has the alias, so the retry is a duplicate, and it dispatches the ticket's adapter. Without that step the simulation runs one adapter and bills another in at least 4 of 60 seeds |
| A changed `backend_name` | In place, or a new ID | A new ID. In place, a queued ticket of one tenant could run the adapter that the name now has for another |
| Access through an alias | Check the target's list for each request, or refuse the file | `apply` refuses an alias or adapter that is wider than its target. A check for each request would answer 404 to a random part of the traffic, and so reveal the target |
| `--prune` with a file without `models` | Delete the lists, as for tenants | Keep them. An older file would otherwise make every private pool public |
| Routes and contracts | Prefer targets for which the tenant has a contract | The weights decide. Otherwise a canary would never see assured traffic |

## The wrong model's answer

llama.cpp with one model, and SGLang without `BASE:`, answer any name with the base model. SGLang even lists its adapters, so `/v1/models` proves nothing.
Before an adapter's first request, the worker sends its name with a random suffix, and requires a refusal that quotes it. Each response must then name the adapter.
The failure is a 404, so one tenant's absent adapter does not count against the worker. SGLang's text for it lists all loaded adapters, so it is never forwarded.

Tried on real Ollama and llama.cpp's router (served and billed), and on llama.cpp with one model (refused, unbilled). vLLM and SGLang were only mocked.

Wrong guesses: the pattern for a missing adapter first matched `lora` anywhere, so Ollama's "acme-lora does not support tools" became a 404. Removing the name before the match
would have let an adapter named `a` pass SGLang's list through. The pattern now needs a whole word. A usage query first looked up every adapter on the leader; the ledger now indexes accounts by tenant.

## Cost

Three alternating runs of the commit and its parent, on 2 cores with under 0.1% steal, with no listed model:

| | Before | After |
|---|---|---|
| `BenchmarkStages`, deciding, ns a request | 2,695, 2,972, 3,137 | 3,106, 2,415, 2,820 |
| Gateway CPU at 4,000 requests/s, µs a request | 48.1, 46.2, 45.0 | 53.4, 46.8, 50.6 |
| The unchanged generator in those runs | 31.4, 31.4, 30.1 | 35.1, 31.8, 32.9 |
| Added p99, ms | 24.5, 33.8, 25.1 | 42.5, 33.4, 55.5 |
| Log bytes a request | 48.92 | 48.92 |

The gateway's ratio to the generator is the same, 1.50 and 1.51, so the difference is taken for the machine's noise. These runs cannot resolve less than about 10%.
The trusted rules gained one line.
