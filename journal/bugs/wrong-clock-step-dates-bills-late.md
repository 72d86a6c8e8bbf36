# Open: a wrong forward step of the clocks dates bills late

- **Found by** a review (by a model) of the journal and the docs.
- **Symptom.** Clocks that were 10 hours ahead for 10 s left cluster time 9 hours and 57 minutes ahead an hour later (simulated). It needs 200 hours to return.
- **Cause.** Cluster time follows a large step at once, and never goes back.
- **Why no rule fixes it.** Take two runs whose clocks step alike: in one they were wrong before, and in the other they are wrong afterwards. The guards read the same values in both until the clocks step back.
  Whenever a rule follows the step, the second run's fault can last that long, and until it follows, the first run's bills are dated early. [Never stepping was built](../clock-steps.md), and failed in that way.
  Once windows are logged, going back repeats them, and with them their floors, against P3. Returning at a rate r makes each window last 1 / (1 - r) seconds, so a faster return shortens the floors more.
- **Tried, and not kept.** `experiments/delayed-clock-step.patch` waits a minute before the step, and returns at 50%. In simulated time, with clocks 10 hours ahead:

  | The clocks are wrong for | Return after: now | Patched | Windows in 100 s meanwhile: now | Patched |
  |---|---|---|---|---|
  | 10 s | 200 hours | No step | 95 | 100 |
  | 2 minutes | 200 hours | 20 hours | 95 | 50 |

  The wait passes the test, but only because its fault lasts 10 s; a correct step's bills are dated early for that minute. The faster return halves every floor.
  Either way the floors lose the same 36,000 windows, which is the step's size.
- **Left to try.** Dates apart from windows would let bills follow the wall clocks at once,
  but every rollup, range and `final` is keyed by window.
- **Test.** `TestClusterTimeReturnsOnceAWrongStepOfTheClocksIsReverted`, an expected failure.
