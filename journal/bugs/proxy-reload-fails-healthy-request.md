# A reload of nginx failed a request of a healthy llama.cpp

- **Found by** an independent tester (a model) of the worker's model servers. No release had the bug.
- **Symptom.** A graceful reload selected another upstream while an assured unary request ran. It got 502 after about 2.6 s, in 3 of 3 runs.
- **Cause.** The worker took a dropped idle connection, followed by a new process in `/props`, for proof that the old process had stopped. nginx closes its idle connections at a reload.
- **Fix.** That heuristic is removed.
- **Cost.** The unary tickets of [an immediately replaced server](stopped-llamacpp-leaves-tickets-open.md) stay open again.
- **Test.** `TestProxySwitchBetweenLiveServersFailsNoRequest`.
