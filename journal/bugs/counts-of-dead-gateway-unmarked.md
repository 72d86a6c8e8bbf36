# The counts of a long partition can be lost unmarked (open without a successor)

- **Found by** a review of the journal and the documents against the promises.
- **Symptom.** A gateway is cut off for over 5 minutes, refuses requests, and dies. Rows after the fifth minute were complete and lacked those requests, even after its restart.
- **Cause.** Gateways have no disk, and the log is the same whether one crashed or stayed cut off. Reports presumed it dead after 5 minutes.
- **Fix.** Once a gateway of its name starts, all rows up to that start are incomplete, however long the silence was. A report reads back to the predecessor's last record,
  unless that is pruned and no `--archive` has it.
- **Open.** A gateway without a successor, in reports and in `status`. Marking without a limit was built, and passes the test below. It was not kept: in `deploy/kubernetes`
  a replaced pod has a new name, so one lost machine would mark every later row of every contract, and the log has only a hash of the name with which an operator could
  end that. Every report would also read the whole log. A fix needs durable counts in gateways, or a logged list of gateways and a command that declares one dead.
  Meanwhile `FloorguardGatewayCutOff` fires.
- **Cost.** A gateway that crashes and restarts days later marks those days. If a gateway with a new name has started since `--from`, a report reads the whole earlier log.
- **Test.** `TestSilenceOfAGatewayIsMarkedUntilItsSuccessorStarts`. `TestLongPartitionOfAGatewayThatDiesIsMarked` is expected to fail.
