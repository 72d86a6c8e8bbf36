# Outputs are validated, and servers get a generated copy of the schema

## Problem

llama.cpp and Ollama convert a JSON schema to a grammar. The converter ignores many keywords, misreads others, and crashes on some; for `\d`, llama.cpp generates without any grammar.
Nine known issues were billed outputs that violated their schema, and six more keywords failed on the first try. The worker's emulation of the converter (1,576 lines) grew with every test, and refused zod's email and every `\d` on Ollama.

## Decision

1. **Validate** each finished choice and strict tool call against the original, with `santhosh-tekuri/jsonschema` and `regexp2`.
2. **Generate** the server's copy in a subset, instead of predicting what the server does with the tenant's text. What is outside the subset is left out and only validated.
   Validation makes this safe. The [earlier rewrites](bugs/schema-rewrites-changed-valid-outputs.md) had to be exact, and were undone for that reason.

## Options

| Question | Option | Result |
|---|---|---|
| Bounding time | A killable subprocess | Not built. It needs a second entry point and a pool, and copies each output |
| | Limits on the schema alone | Not enough: a recursive `anyOf` of 8 bytes of output took 0.4 s, and 30 times that for each level |
| | A context check in each subschema | **Chosen.** The library has no context, but calls a format's function before it descends. Its extension hook runs after the descent, and is skipped on errors |
| Bounding memory | Validate `{"not": schema}` | **Chosen.** The library then builds no tree of errors. The tenant learns no keyword or path, which would also leak an unbilled answer, such as the value of an `enum` |
| Patterns | `regexp/syntax` | **Chosen**, after a lexical pass for lookarounds, `\u` and counts. It refuses counts whose product exceeds 1,000, so those lose their upper bound. That also removes the ambiguity of word lists |
| Ambiguous patterns | Structural estimates | Deleted (468 lines). A search of the compiled program for a text with over 64 parses has 74 lines |
| Tools without `strict` | Validate them | Rejected. OpenAI promises nothing for them, and agent frameworks send a wrong argument back to the model; a 502 would end that loop |
| Tools' copies | Drop what is not enforced | Rejected: the copy is the prompt. Capitalizing the keyword hides it from the converter only, at the same length |
| A `number`'s bounds | An `enum` or an integer range | Rejected: it would silently round answers. They are only validated |

## What went wrong on the way

- The first limits allowed 3.7 s of compilation (9,900 subschemas below a long name), 3.1 s in one call of `regexp/syntax` (case-insensitive wide classes), and 599 MB for a chain of `not` and `$ref`, close to Go's fatal stack limit. Each now has a limit.
- A choice that `max_tokens` cut was not checked at all, although its earlier tool calls were complete.
- A stream that continues an assistant's message lacks that message, and was reported as invalid JSON.
- A random model writes exponents of 16 digits. Refusing them failed valid output, so the validator shortens them.
- The converter's own time had no limit, and a unary request cannot be cancelled meanwhile. Measured on llama.cpp: 0.3 s for 500 optional properties and 2.0 s for 1,000; 2.4 s for 500 references in 18,000 values; 8.4 s for 4,900 properties with Chinese names, which all get one rule name. These get 400 from about 0.3 s, except for the properties of a chat on llama.cpp, where the worker times the conversion before it lends a reserved slot; its limit is 30 times higher.

## Cost

About 1,970 lines replace 1,640, so the code did not shrink: 310 are the validation, and the rest also serves formats, `allOf`, records and references that the servers misread.

One core of a shared machine, three runs of `go test -bench . ./internal/worker/backend/schema`. Requests without a schema, and other servers, pay nothing but a search of the body on llama.cpp and Ollama.

| Work | Time |
|---|---|
| Preparing `json_object` | 46–59 µs |
| A pydantic model of 13 fields | 0.62–0.68 ms |
| Six to eight formats or long patterns | 1.9–2.8 ms |
| 500 properties | 13–15 ms |
| 9,900 subschemas | 0.51–0.57 s |
| Validating 116 bytes, 10 kB and 1 MB of a discriminated union | 26–30 µs, 2.1–2.7 ms, 0.21–0.24 s |
| The worst of 14 hostile schemas | 0.8 s to prepare, 2.15 s to validate, 66 MB for the process |

The work runs off the event loop, in the request's slot. A cancellation ends it after 20 ms and the current step, which took up to 0.8 s for a hostile schema.
It yields the processor every 250 µs. Beside 4, 16 and 64 hostile validations on two cores, another goroutine's wake-up took 29, 92 and 455 ms on average without that, and 1, 3 and 11 ms with it.
A semaphore would instead make ordinary outputs wait for hostile ones. One match of a pattern does not yield.
There is no cache, because these servers take far longer for a request.

A model with random output finished 146 outputs of ten zod and pydantic models on both servers. zod accepted 85 of 85, and pydantic 45 of 61: in the other 16, an `HttpUrl` had another scheme, which its schema does not state, and in 4 of those a duration also overflowed.
Of 2,400 random schemas, none crashed a server or lost its grammar.

A server still enforces no `number` bound, so a model that does not know one gets `invalid_output`. `\w` is ASCII, as in JSON Schema, although pydantic's is not.
