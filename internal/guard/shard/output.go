package shard

import (
	"bytes"
	"fmt"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
)

// maxEntryBytes is the size past which a step starts another entry. A large entry
// would delay Raft heartbeats.
const maxEntryBytes = 128 << 10

// Output is the result of a step. The caller proposes Entries in order. It sends
// Replies and Stops once these and all earlier entries are applied.
type Output struct {
	Entries [][]byte
	Replies []Reply
	Stops   []Stop
	// Voided lists the decisions that the working ledger refused. Each is a bug.
	Voided []error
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

// NewResetReply tells a gateway to open a new session.
func NewResetReply(header protocol.SessionHeader, via protocol.MemberID) Reply {
	return Reply{Gateway: header.Gateway, Via: via, Payload: codec.Append(nil, &protocol.ShardReply{SessionHeader: header, Reset: true})}
}

type outputBuilder struct {
	Output
	encoder     record.Encoder
	recordCount int
	// needsCommit is set when a reply states something, which a deposed leader must not do.
	needsCommit bool
	// gateway is the batch being handled; gatewayLogged says whether the entry names it yet.
	gateway       record.Gateway
	gatewayLogged bool
	dirtySessions []*session

	// Records are built here, because passing one as an interface would allocate it.
	decision record.Decision
	assign   record.Assign
	outcome  record.Outcome
}

func (l *Leader) beginEntry() {
	output := &l.output
	output.encoder.Begin(output.encoder.Bytes(), record.Header{Time: l.ledger.Time, LeaseUntil: l.ledger.LeaseUntil,
		LastDecision: l.ledger.LastDecision, LastAssignment: l.ledger.LastAssignment})
	output.recordCount, output.gatewayLogged = 0, false
}

func (l *Leader) endEntry() {
	l.output.Entries = append(l.output.Entries, bytes.Clone(l.output.encoder.Bytes()))
}

// tryLog applies a record to the working ledger and, unless it is void, logs it.
func (l *Leader) tryLog(next record.Record) error {
	output := &l.output
	if len(output.encoder.Bytes()) > maxEntryBytes {
		l.endEntry()
		l.beginEntry()
	}
	switch next.(type) {
	case *record.Decision, *record.Attach, *record.Counts:
		if !output.gatewayLogged {
			_ = l.ledger.Apply(&output.gateway) // A Gateway record is never void.
			output.encoder.Append(&output.gateway)
			output.gatewayLogged = true
			output.recordCount++
		}
	}
	if err := l.ledger.Apply(next); err != nil {
		return err
	}
	output.encoder.Append(next)
	output.recordCount++
	return nil
}

// log is tryLog for a record that the leader derives from the ledger itself.
func (l *Leader) log(next record.Record) {
	if err := l.tryLog(next); err != nil {
		panic(fmt.Sprintf("shard %d: the working ledger voided %T%+v: %v", l.config.Shard, next, next, err))
	}
}

func (l *Leader) takeOutput() Output {
	output := &l.output
	if l.hasLease && (output.recordCount > 0 || output.needsCommit) {
		l.endEntry()
	}
	for _, session := range output.dirtySessions {
		l.flushSession(session)
	}
	result := output.Output
	output.Output, output.dirtySessions, output.needsCommit = Output{}, output.dirtySessions[:0], false
	return result
}
