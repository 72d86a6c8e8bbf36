# Unary requests over `max_request_tokens` held every slot

- **Found by** an independent tester (a model) of [an earlier fix](long-prompt-counted-as-output.md).
- **Symptom.** On a mock of Ollama, one contract's unary chats with a cached prompt of 600 words and no `max_tokens` held every slot for 11 s. 28 of 40 requests of another contract were late, by up to 6 s.
- **Cause.** The worker allows for a prompt in every slot before it preempts a job with hidden tokens. The guard did not, so it freed the contract's share early, and assigned more jobs that the worker could not preempt.
- **Fix.** The guard adds the same time before it counts the job as best-effort.
- **Cost.** Such a job fills its own contract's share for that much longer.
- **Open.** 2 of 40 are still late, by up to 0.4 s, as before the earlier fix. A preempted job keeps its slot for the estimated time of its prompt, because the worker cannot see that the prompt was cached.
  Freeing the slot at the first probe below 50 ms was tried with a script on Ollama 0.24, after closing an uncached prompt of 600 words. With `num_batch` 512 it was right in every run.
  With 32 or 8, where a batch is short, as on faster hardware, probes ran between the batches: in 6 of 6 runs the slot would have been freed after at most 40 ms, while the prompt ran for 1.7 to 4.4 s.
  That would exceed `--slots`, so the estimate stays.
- **Test.** `TestJobStaysInItsShareUntilItsWorkerCanPreemptIt`; for the open part, `TestCachedPromptDoesNotHoldAClosedSlot`, which is expected to fail.
- **Why no rule on a probe's time can decide it.** Ollama has no counters, and answers a closed request with nothing. So the worker sees only probes, and the runs above show that those are as fast during a prompt with short batches as after a cached one.
  A rule that frees the slot in one case frees it in the other, which breaks P3.

## Counting steps: a prototype, not shipped

That argument was first taken for a proof that no fix exists. It is none: a probe's tokens can be counted. Each step of Ollama that generates one also reads a batch of the closed prompt, so a probe of as many tokens as the prompt has batches ends after it.
`promptsteps.go` in `experiments/prompt-probes.patch` reads `num_batch` from `/api/show`, sends that probe, and frees the slot at its end or else at the estimate.

Ollama 0.24 with the tests' model and a prompt of 400 words. For an uncached prompt, the request stayed open, so that its response showed its end; half of those runs had another client's prompts beside it.

| Engine, `num_batch` | Cached: the slot is held, ms, three runs | The estimate, ms | Uncached: the probe ends after the prompt by, ms, four runs |
|---|---|---|---|
| llama.cpp's, 512, without the patch | 798 to 801 | 800 | |
| llama.cpp's, 512 | 11 to 19 | 773 | 0 to 50 |
| llama.cpp's, 32 | 54 to 84 | 860 | 36 to 64 |
| llama.cpp's, 8 | 861 to 1,018 | 2,006 | 1,266 to 1,523 |
| Ollama's own, 512 | 44 to 61 | 284 | 7 to 221 |
| Ollama's own, 32 | 229 to 231 | 231 | 289 to 722 |

The wrong guess was that a body has no more tokens than bytes. With that bound, the probe ended early in 4 of 8 runs by 40 to 267 ms, since a space is three tokens in this vocabulary. The table has four tokens for each byte.

Why it is not shipped:

- By its source, Ollama's own engine shares one batch among all prompts, so others can leave the closed one a single token of a step. The runs did not provoke that, but the slot would be freed early, which breaks P3. So would a long system prompt in the model's template, which no body shows.
- While an uncached prompt runs, the probe occupies a second slot of the server, which the worker may give to a job. That delay was not measured.
- Ordinary text has about a sixteenth of the bound's tokens, so the probe has one token for each 32 of the prompt. It gains only where a step is shorter than the reading of 32 tokens, and the last row gains nothing. No real model was measured.
- `TestCachedPromptDoesNotHoldAClosedSlot` still fails with the patch, because its mock is not Ollama and has no steps.
