package shard

import "github.com/floorguard/floorguard/internal/net/protocol"

// Output is the result of a step. The caller proposes Entries in order. It sends
// Replies and Stops once these and all earlier entries are applied.
type Output struct {
	Entries [][]byte
	Replies []Reply
	Stops   []Stop
	// IsPartial, which the caller sets, says that the step took only a part of the waiting input.
	IsPartial bool
	// Voided lists the decisions that the working ledger refused. Each is a bug.
	Voided []error
	// SchedulerFault, unless nil, is why the leader has replaced its scheduler. It is a bug too.
	SchedulerFault error
}

// Reply is an encoded protocol.ShardReply.
type Reply struct {
	Gateway protocol.Incarnation
	Via     protocol.MemberID // the guard to which the gateway is connected
	Payload []byte
}

// Stop is a message for a worker.
type Stop struct {
	protocol.Stop
	// Retries counts the earlier Stops that had no answer; a retry should take another route.
	Retries int
}
