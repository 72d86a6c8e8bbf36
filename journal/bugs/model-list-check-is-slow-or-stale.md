# The list that confirms a completion of SGLang was slow, or came from the previous server

- **Found by** an independent tester (a model) of [the first fix](another-model-is-billed.md).
- **Symptom.** A `/v1/models` of 1 s made each completion take 1.02 s. After a reload of HAProxy in `mode tcp`, 19 completions of the other model were billed.
- **Cause.** A completion waited for the list without a bound. The list used any idle connection, and those stay with the previous server.
- **Fix.** A read holds completions for at most 25 ms, and none while it is overdue. It uses a new connection if the client has opened one since the last list that passed.
  A wrong list withdraws the worker at once, and closes its idle connections. The slow list then gave 0.02 to 0.05 s. The TCP reload billed no wrong completion in 4 of 5 runs, and 21 in the other.
- **Rejected, unbuilt.** A list before each connection's first request delays that request by a slow list, and misses an HTTP proxy's switch. Undoing the check bills every switch.
- **Cost.** Up to 50 ms for a completion, with its slot, and at most one more connection for each new one.
- **Open.** While a list is overdue, completions pass unchecked. A slow right server and a slow wrong one look the same until then, so either the deadline or the check must give way, and a busy server is far more common than a wrong switch.
  With four copies of the TCP script on three cores, 4 of 6 runs billed 1 to 10 wrong completions, and 0 of 6 with a bound of 2.5 s, so the bound is their cause.
  In `mode http`, where the unbounded wait billed none in 3 runs, 1 of 4 runs billed 8, beside a build on the same cores.
  A TCP proxy that alternates between two models is found only when a list reaches the wrong one.
- **Test.** `TestCompletionsDoNotWaitForAnOverdueModelList`, `TestCompletionIsNotConfirmedOnAConnectionToThePreviousServer`. `TestCompletionOfAReplacedSGLangWithASlowListIsNotBilled` is expected to fail.
