# The black-box test counted its own client's delay on two cores

- **Found by** `make test` on two cores of a busy 32-core virtual machine.
- **Symptom.** `TestPromisesUnderFaults` reported answers after `decision_timeout` as the killed guards returned, and often late conforming requests afterwards.
  1f7e783 had the same late answers in its one run. Its guards used as much CPU time, 0.8 cores, and a profile of today's is flat.
- **Cause.** About 1,200 answers arrive within 0.5 s, while the guards' recovery saturates both cores. The test's process then got 0.4 cores, and spent about a quarter
  of that on garbage collection: only the command called `ReserveMemory`. A refusal that took 2.74 s by `Server-Timing` was recorded after 3.93 s. In another run, up to 0.36 s passed
  between the client's first byte and the return of its call. The same process is the model server, so its delays also keep slots occupied.
- **Fix.** The test calls `ReserveMemory`, and below 8 cores starts the nodes with `nice -n 5`. Its limits, workload, faults and rules are unchanged.
- **Cost.** 512 MiB of memory from the start, and a limit of 2 GiB; 691 MB was the peak in one run. Below 8 cores, other programs on the same cores also take precedence over the nodes.
- **Test.** `TestPromisesUnderFaults`.

| Alternating runs on two cores | Passed | Slowest refusal of each run, s; the bound is 3.5 |
|---|---|---|
| First series: before | 3 of 6 | 3.33 to 4.45 |
| `ReserveMemory` alone | 4 of 6 | 3.09 to 3.67 |
| Second series: before | 3 of 8 | 3.15 to 4.54 |
| Both changes | 6 of 7 | 2.94 to 3.20 |

## Two other failures

- The remaining failure is of another rule. A ticket was assigned to a paused worker, started when that resumed 2.3 s later, and completed after 3.2 s more.
  `checkResolution` never counted a resumed worker as live, although P4 exempts a ticket that runs on one. Such an execution now extends the bound to its own end. An independent reviewer (a model) checked these changes.
- `TestTenantsMoveWhileLeadersFail` missed floors once. Alone it uses about 85% of two cores, and `test/faults` runs three clusters at once. Its guards suspected
  healthy leaders repeatedly before any kill, as in the known issue of guards that lack CPU time. Beside two other scenarios it passed 5 of 5 runs.
  1f7e783 passed 3 of 4, and missed the same tenant's floor in the other. `TestSlowLeaderIsReplaced` missed floors in that run too.
  These are real violations of P1, consistent with `TestOverloadedShardKeepsItsFloors`, and are not fixed. The test is unchanged.
