# A gateway's start marked the whole period since an earlier crash

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Complete rows of a report became incomplete when a crashed gateway's successor was restarted, or when a gateway of an unrelated name started.
- **Cause.** A successor that started in the crashed gateway's first second, or before its last record, was not recognised, so the next start of that name ended the silence.
  Names were compared by a hash of 16 bits.
- **Fix.** Only the first gateway of that name with a later record can extend a silence beyond 5 minutes. The hash has 28 bits. The lowest bit of an incarnation, which
  earlier releases always set, is its version, and the top 16 bits are unchanged.
- **Cost.** An incarnation has 35 random bits instead of 47. Two names still collide once in 268 million pairs, and once in 65,536 if either gateway ran an earlier
  release; a collision after 5 minutes only marks more rows. A crash while a gateway of the same name runs marks 5 minutes.
- **Test.** `TestRestartOfASuccessorExtendsNoSilence`, `TestGatewayOfAnotherNameExtendsNoSilence`, `TestSuccessorIsRecognisedAcrossAnUpgrade`.
