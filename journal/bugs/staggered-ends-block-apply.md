# While contracts started or ended each second, `apply` timed out

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** With 60 ends one second apart, every change of a contract failed with `no confirmation from the cluster`.
- **Cause.** The plan of a start or end is committed 4 s ahead. A change must take effect within 2 s, and waited until no later plan existed.
- **Fix.** The change sees the catalog without those plans, and they are built again after its own. Each keeps its window and its published reservations, so the replicas' check finds every decrease.
  Letting the change take effect after the last plan was simpler, but takes up to 5 s.
  A tester (a model) then saw `apply` print the window of a start that followed its own. It now prints the first window with other terms (`TestEffectiveWindowIsThatOfTheChangeAndNotOfALaterStart`).
- **Cost.** Such a change is logged once for each of up to three later plans.
- **Test.** `TestChangesTakeEffectWhileContractsStartAndEndEverySecond`. `TestChangeJustBeforeAStartTakesEffectWithinTwoSeconds` expected the wait, and now expects the earlier effect.
