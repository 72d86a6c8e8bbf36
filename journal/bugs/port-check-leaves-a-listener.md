# A check for a free port could leave it in use

- **Found by** a developer (a model), in one run of the gateway's tests on a busy machine.
- **Symptom.** A test cluster's guard exited at its start with `address already in use`.
- **Cause.** The check listens on the port and closes it. A process that a parallel test forks in between holds the listener until its `exec`. The test below shows that mechanism in 10 of 10 runs; the original failure was not repeated.
- **Fix.** The check shuts the socket down before it closes it. Test clusters, the peer benchmarks and `FindFreeAddresses` share the check.
- **Cost.** None.
- **Test.** `TestCheckedPortStaysFreeWhileProcessesStart`.
