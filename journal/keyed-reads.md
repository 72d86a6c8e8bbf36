# Credits and reads in progress

## Problem

A result that one gateway could not read was credited after its retention, while another gateway delivered it to a slow client. An absent result's barrier covered only finished responses,
so it also missed a read that a crashed worker had answered and whose answer was delayed. The first had an expected-failure test, and the second was known from reading.

## Design

- Every credit of a result that has a request ID passes the barrier. With its echo, a gateway lists the unsettled tickets that it is reading or writing. A listed ticket gets a new barrier after at least 100 ms.
- Each answer that starts or resumes a read restarts that ticket's barrier. An echo counts only once its gateway has restated its holds.
- A gateway delivers an unsettled result only within 4.5 s of sending an acknowledged batch, and asks for the ticket's state after a longer gap. The leader gives up on an echo after 5 s of silence,
  and 1 s later after an election, because a deposed leader acknowledges heartbeats without a commit.
- A client whose read has failed waits for a pending credit. Otherwise its next poll would restart the barrier each time.

| Option | Result |
|---|---|
| Hold the echo until the reads end. Not built | One tenant's slow reader would delay every credit of the shard, and the leader's timeout of 30 s would then credit its result |
| Log each read with a lease. Not built | It costs log bytes and renewals without any fault |
| A barrier voids every reader's lease. Not built | Each verification restarts the barrier, which voids the lease again |
| A lease of 4.5 s for each request. Not built | A block that takes longer to arrive would be dropped each time. The session's heartbeats renew its lease at no cost |
| Name the tickets in the barrier. Not built | The leader would have to restate them to each new session. A list of readers is short and needs no state |

## Checks

`TestResultThatOneGatewayCannotReadIsDeliveredOrCredited`, seeds with a delivered and credited result, of 30 for each fault:

| | Slow readers | Readers cut off from the guards | Late answers of a crashed worker |
|---|---|---|---|
| Before | 23 | 22 | 9 |
| Without the session's lease | 0 | 21 | 0 |
| After | 0 | 0 | 0 |

The checker had excused a credit within 1.1 s before a healthy gateway's write, and no longer does.

A seed of `TestMoves` then showed an older race: a ticket expired with its request ID, 1 ms into a read that failed, and stayed billed. It now stays unsettled for 3 minutes longer, which outlasts a fetch's timeouts.

An absent result counted as expired by its plain age, although its worker's retention pauses in an outage. The leader's now restarts there too.

## Cost

- 134 lines added and 72 deleted, without tests. Each batch has one more byte. A request takes and frees an index in a slice instead of changing two counters. Throughput was not measured.
- Each barrier makes every gateway scan its open requests of that shard once.
- A transfer pauses while its gateway has been without the guards for over 4.5 s. A keyed one needed no guard before, and a keyless one had 15 s.
- A tenant that starts overlapping reads without a pause delays its own credit until it stops.
- For one retention after an election or outage, a request for a result that has really expired gets a credit. No client has received such a result.
