# `apply` counted a burst's starts instead of its ends

- **Found by:** a review (by a model) of the known issue that [the first check](simultaneous-bursts-oversold.md) left.
- **Symptom:** `apply` accepted 27 bursts of 9 requests on 64 slots that declare 107 ms a request, with a deadline of 300 ms. On a real cluster 505 of 1,279 covered requests were late.
- **Cause:** The check counted starts within the whole deadline, at 1.25 times the declared capacity.
- **Fix:** The last request of a burst must have time for twice the declared execution time, and at most the two thirds of the deadline that P7 covers (`catalog.BurstCapacity`). That cluster now allows 124 requests instead of 289.
  With 117, on a machine with up to 20% steal, 1, 3 and 0 of about 650 were late.
  Stored contracts stay, `status` warns about their model, and only a change that raises the excess is refused. `dev` lowers its default contract's burst to fit.

| A request may wait for | Accepted on 64 slots of 80 ms | Late in simulation, with a commit of 3 and 25 ms | Shipped scenarios refused, of 117 |
|---|---|---|---|
| Before: 1.25 × the deadline | 364 | Already with 240: 8% and 23% | 0 |
| **The deadline less twice the declared time, at least a third** | 176 | With 170: 0.2% and 2.1% | 5 |
| A third of the deadline | 144 | With 130: 0.02% and 0.14% | 31, among them the quickstart, whose requests take half of the declared time |

- **Open:** A request above twice the declared time that starts last can be late (`TestSimultaneousBurstsOfUnevenRequestsMeetTheirDeadlines`). The third row does not end that.
  A bound that holds for every distribution must also subtract the slots that the floors hold when the bursts arrive, and would refuse default bursts on most small clusters.
- **Cost:** Small clusters need smaller bursts. Five scenarios and two conformance tests now state one; their loads and faults are the same. The black-box model without headroom, which P7 never covers, has a deadline of at least 1 s.
- **Tests:** `TestApplyRefusesBurstsThatNoScheduleCanServe`, and `TestSimultaneousBurstsMeetTheirDeadlines`, which now runs the largest accepted bursts in virtual time, since `apply` refuses its former scenario.
