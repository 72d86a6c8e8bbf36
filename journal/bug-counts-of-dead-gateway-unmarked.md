# The counts of a long partition can be lost unmarked (open)

- **Found by** a review of the journal and the documents against the promises.
- **Symptom.** A gateway is cut off for over 5 minutes, refuses requests, and dies. Rows after the fifth minute are complete and lack those requests. A report with `--to` has the same fault if the partition ends over 65 minutes after the range.
- **Cause.** Gateways have no disk, and the log is the same whether one crashed or stayed cut off. Marking every later row would leave all reports incomplete for good after any gateway is lost without a successor of its name.
- **Fix.** None. It needs durable counts in gateways, or a command with which the operator declares a gateway dead. Meanwhile `FloorguardGatewayCutOff` fires. Counts that a surviving gateway drops are now marked.
- **Cost.** None.
- **Test.** `TestLongPartitionOfAGatewayThatDiesIsMarked`, expected to fail.
