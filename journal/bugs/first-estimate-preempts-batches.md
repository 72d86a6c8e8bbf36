# A batch's first estimate preempts best-effort batches needlessly (open)

- **Found by** an independent tester (a model) of [the preemption for short deadlines](short-deadline-batch-stays-narrow.md), of which it is a regression.
- **Symptom.** With a deadline of 300 ms or 1 s, the reserve already served conforming batches of 12 to 20 inputs of 500 words in time. They now preempted 344 best-effort batches in one run, whose completions fell from 126 to 52. None was late before or after.
- **Cause.** Before the first part, `predictSlotTime` scales a probe's time by the input's bytes, although that time is mostly a fixed cost. For 2,000 bytes that is about nine probes. `preemptForClaims` now acts on this estimate even without `Preempt`.
- **State.** Open, and found after the release's code was final. No fix was tried. The change stays: it costs unbilled best-effort work, and without it conforming batches are late.
  Preempting only after the first part would avoid it, and would delay a batch that needs the width by one part.
- **Test.** `TestLongInputsThatOneSlotServesInTimePreemptNothing`, expected to fail.
