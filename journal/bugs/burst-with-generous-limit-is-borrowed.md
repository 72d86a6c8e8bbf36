# A conforming burst with a generous `max_tokens` ran as borrowed

- **Found by:** an independent tester (a model) of the fix of `stated-limit-keeps-burst-slots.md`.
- **Symptom:** With no fault, 25 to 31 of 340 requests in bursts were late, and one was preempted. With requests of over 8 times the nominal time, 24 to 26 of 90 were late.
- **Cause:** That fix applied two tests for requests of unknown length to requests with `max_tokens`. One multiplied the burst's own count by the quiet time before it. The other took any long request for one that exceeds the deadline.
- **Fix:** With `max_tokens`, missing completions count only once the contract has been busy for a request's usual time, and a long request loses the allowance only if it should exceed the deadline. Each case then had none late, as did the first bug's in two runs.
- **Cost:** None known.
- **Test:** `TestBurstWithGenerousMaxTokensKeepsItsAllowanceAfterAQuietPeriod`, `TestBurstOfLongJobsThatFitTheDeadlineKeepsItsAllowance`.

The same tester found `unknown-length-loses-spare-slots.md` and `demotion-outlasts-its-cause.md`.
