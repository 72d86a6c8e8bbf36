# A replacement left groups with one voter

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With six guards, each new guard voted in no group. After two replacements two groups had one voter, and `status --check` passed.
- **Cause.** `member remove` checked only for a quorum, and the status complained only of exactly two voters.
- **Fix.** Removing one of an odd count of voters needs `--allow-fewer-voters`. A sole voter is a problem in a cluster of three or more guards, and a warning in a smaller one, where no second disk can have the data.
- **Test.** `TestGuardReplacementAndShardAddition`, `TestSoleVoterAmongThreeGuardsIsAProblem`.
- **Cost.** A script that removes a guard before it adds the replacement must pass the flag.
