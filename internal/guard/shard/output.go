package shard

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

const (
	// maxEntryBytes is the estimated size past which a step starts another entry. A large entry
	// would delay Raft heartbeats.
	maxEntryBytes = 192 << 10
	// typicalRecordBytes is the estimate for a record. None is four times as long as its estimate,
	// so an entry stays below replication.MaxEntryBytes.
	typicalRecordBytes = 16
)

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
	return Reply{
		Gateway: header.Gateway,
		Via:     via,
		Payload: codec.Append(nil, &protocol.ShardReply{SessionHeader: header, Reset: true}),
	}
}

type outputBuilder struct {
	*Draft
	previous *Draft // of the previous step, which may still be in use
	// header starts the current entry. entryBytes is its estimated size, and 0 without records.
	header     record.Header
	entryBytes int
	// needsCommit is set when a reply states something, which a deposed leader must not do.
	needsCommit bool
	// sender is the session of the next records; gatewayLogged says whether the entry names its gateway yet.
	sender        *session
	gatewayLogged bool
	dirtySessions []*session
}

func (l *Leader) beginEntry() {
	output := &l.output
	output.header = record.Header{Time: l.ledger.Time, LeaseUntil: l.ledger.LeaseUntil,
		LastDecision: l.ledger.LastDecision, LastAssignment: l.ledger.LastAssignment}
	output.entryBytes, output.gatewayLogged = 0, false
}

func (l *Leader) endEntry() {
	l.output.entries = append(l.output.entries, draftEntry{header: l.output.header, end: len(l.output.records)})
}

// tryLog applies a record to the working ledger and, unless it is void, logs it. The record must not change afterwards.
func (l *Leader) tryLog(next record.Record) error {
	output := &l.output
	if output.entryBytes > maxEntryBytes {
		l.endEntry()
		l.beginEntry()
	}
	switch next := next.(type) {
	case *record.Decision:
		output.entryBytes += typicalRecordBytes + len(next.Attempt.RequestID)
		l.logGateway()
	case *record.Counts:
		output.entryBytes += typicalRecordBytes * len(next.Shed)
		l.logGateway()
	case *record.Attach:
		l.logGateway()
	case *record.Plans:
		for _, plan := range next.Plans {
			output.entryBytes += 2 * typicalRecordBytes * len(plan.Contracts)
		}
	}
	if err := l.ledger.Apply(next); err != nil {
		return err
	}
	output.records = append(output.records, next)
	output.entryBytes = output.entryBytes + typicalRecordBytes
	return nil
}

// selectGateway must precede each record that belongs to a record.Gateway.
func (o *outputBuilder) selectGateway(sender *session) {
	if o.sender != sender {
		o.sender, o.gatewayLogged = sender, false
	}
}

// logGateway names the selected gateway, unless the entry does so already.
func (l *Leader) logGateway() {
	if output := &l.output; !output.gatewayLogged {
		gateway := appendZero(&output.gateways)
		gateway.Incarnation = output.sender.reply.Gateway
		gateway.DecidedBelow = output.sender.decidedBelow
		output.gatewayLogged = true
		_ = l.ledger.Apply(gateway) // A Gateway record is never void.
		output.records = append(output.records, gateway)
		output.entryBytes = output.entryBytes + typicalRecordBytes
	}
}

// log is tryLog for a record that the leader derives from the ledger itself.
func (l *Leader) log(next record.Record) {
	if err := l.tryLog(next); err != nil {
		panic(fmt.Sprintf("shard %d: the working ledger voided %T%+v: %v", l.config.Shard, next, next, err))
	}
}

func (l *Leader) takeDraft() *Draft {
	output := &l.output
	if l.hasLease && (output.entryBytes > 0 || output.needsCommit) {
		l.endEntry()
	}
	for _, session := range output.dirtySessions {
		l.flushSession(session)
	}
	output.dirtySessions, output.needsCommit = output.dirtySessions[:0], false
	return output.Draft
}

// beginDraft reuses the draft of the step before the previous one.
func (l *Leader) beginDraft() {
	l.output.Draft, l.output.previous = l.output.previous, l.output.Draft
	l.output.reset()
}
