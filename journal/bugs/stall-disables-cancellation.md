# One stall at a worker's start turned off cancellation

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A worker paused for 2 s during its measurement learned `cancel_delay: never`. A stream that its client left after a few tokens was billed 2,000.
- **Cause.** One slow trial counted as proof that the server ignores a close.
- **Fix.** If no stream had a token for half of a slow trial, the worker lets its requests end and measures again: up to 4 times in all, or 2 with one slot, where every slow trial is silent. A unary request that ran to its end after a half-close needs a second to confirm it.
- **Cost.** A server that ignores a closed unary request starts 256 tokens later. One with a single slot and a delay of 250 ms or more is measured twice. A stall in every measurement still gives a wrong delay.
- **Test.** `TestStallDuringTheMeasurementIsNoCancelDelay`, `TestRepeatedMeasurementFindsAServerThatCannotCancelStreams`.
