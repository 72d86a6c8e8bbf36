# Cache isolation fails closed

## Problem

A worker served Ollama, llama.cpp's embeddings with last-token pooling, a llama.cpp whose `/completion` a proxy hid, and any server that refused `cache_salt`, with at most a warning.
On llama.cpp, a second request for the same 564-token input took 2.5 ms, and the first 120 ms. The salt was `tenant-ID`: guessable, and equal in two clusters.

## Refusal

The worker offers no capacity unless each endpoint is shown to be isolated, or it has `--allow-shared-cache`.

| Question | Rejected | Chosen |
|---|---|---|
| Refuse one endpoint, or the server | One endpoint: the guard would sell capacity that refuses requests, and `status` has one state for a worker | The server |
| Does llama.cpp cache embeddings? | `/props`, `/slots` and `usage` show neither the pooling nor cached tokens. `cache_prompt: false` is ignored there (2.5 ms). Timing two inputs can err on the unsafe side under load | It caches exactly if it can split an input, and its refusal of an input beyond the context differs in the two cases. That costs no forward pass. An unknown message counts as unsafe |
| Ollama's embeddings | Refusing them too | Served. With last-token pooling, one input took 43 to 49 ms in five of five requests, and a one-letter input 5 ms |
| A server that accepts any field | Requiring a 400 for a malformed salt would refuse every mock and lenient proxy | Accepted, unless a second salt gets more `cached_tokens` than the first. Ollama and llama.cpp behind a proxy are recognized by `system_fingerprint` and `owned_by` |

## The secret

| Option | Result |
|---|---|
| In the catalog | The first plan. But a read-only token reads raw control entries, and archives have them too. Redaction would break the hash chain |
| Derived from the cluster ID or the CA's certificate | Both are public |
| A file among the credentials | Released clusters would need new credentials on every worker |
| Derived from the API key, by the gateway | Bytes in every dispatch, and a tenant's keys would not share a cache |
| **A file on each guard; the oldest wins** | Chosen. A wrong secret only costs cache hits, so it needs no consensus. It rides on the pongs between guards, and on `Leases` |

A worker has a random secret until its first `Leases`, so it never waits for one. A validation error can quote the whole request, so the worker removes salts from error messages.

## Cost

- Every Ollama deployment for generation needs the flag, and so does a server that refuses unknown fields.
- A salt takes 380 to 500 ns and one allocation, against 180 to 230 ns and two (three runs each, on busy cores). `Leases` grows by 33 bytes.
- About 280 lines: 170 in the worker, which replace 45, and 110 for the secret.
