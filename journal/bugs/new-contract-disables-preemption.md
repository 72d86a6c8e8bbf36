# Another tenant's new contract turned preemption off

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** After `apply` added an idle contract with a 300 ms deadline, 1,460 of 1,520 requests of a contract with 1,000 ms were late, on workers that cancel in 100 ms.
- **Cause:** The pool's shortest deadline made the workers non-preemptive for every contract, although their slots had been lent as preemptible.
- **Fix:** Each contract preempts wherever the cancel delay fits its own deadline. Best-effort requests in a new reserve count as reclaimable.
- **Cost:** None measured.
- **Test:** `TestShorterDeadlineOfAnotherContractKeepsPreemption`.
