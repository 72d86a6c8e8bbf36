# A long best-effort embedding input made a contract late

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** Beside inputs of 7,233 tokens, 13 to 36 of 40 conforming requests were late, on llama.cpp and Ollama.
- **Cause.** Neither server stops an input, and the worker declared no time for one, so the guard set no limit.
- **Fix.** The worker times inputs. It sends them one at a time, so the limit applies to a request's longest input, which the gateway now states. No request is late.
  With only that, five clients whose batches had inputs just below the limit delayed a conforming request by 0.83 s of its 1 s. Running batches therefore share the limit, which gave 0.16 s.
- **Test.** `TestPrefillTokenTimeIsKnownWithoutAMeasuredCancelDelay`, `TestLongestEmbeddingInputIsMeasured`, `TestPromptLimitAppliesToEachEmbeddingInput`, `TestEmbeddingBatchDelaysAConformingJobOnlyByItsLongestInput`, `TestConcurrentEmbeddingBatchesShareThePromptLimit`.
- **Cost.** A longer best-effort input needs a worker beyond the reserve, or gets 429. So does a prompt on a llama.cpp that also embeds long inputs. Two messages of node protocol 6 have a new field. The log does not keep it, so a new leader counts a queued batch by the sum of its inputs.
