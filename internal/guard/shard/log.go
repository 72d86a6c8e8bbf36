package shard

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// maxEntryBytes is the estimated size past which a step starts another entry. A large entry
	// would delay Raft heartbeats.
	maxEntryBytes = 192 << 10
	// typicalRecordBytes is the estimate for a record. None is four times as long as its estimate,
	// so an entry stays below replication.MaxEntryBytes.
	typicalRecordBytes = 16
)

// logWriter applies each record to the working ledger, and adds it to the step's draft.
//
// Invariant: the working ledger has applied exactly the records of this and all earlier drafts.
type logWriter struct {
	ledger *ledger.Ledger
	*Draft
	previous          *Draft // of the previous step, which may still be in use
	archiveGeneration uint64 // of the current step
	// header starts the current entry. entryBytes is its estimated size, and 0 without records.
	header     record.Header
	entryBytes int
	// needsCommit is set when a reply states something, which a deposed leader must not do.
	needsCommit bool
	// sender is the session of the next records; gatewayLogged says whether the entry names its gateway yet.
	sender        *session
	gatewayLogged bool
}

func (w *logWriter) beginEntry() {
	w.header = record.Header{Time: w.ledger.Time, LeaseUntil: w.ledger.LeaseUntil,
		LastDecision: w.ledger.LastDecision, LastAssignment: w.ledger.LastAssignment,
		ArchiveGeneration: w.archiveGeneration, ClusterVersion: w.ledger.ClusterVersion}
	w.entryBytes, w.gatewayLogged = 0, false
}

func (w *logWriter) endEntry() {
	w.entries = append(w.entries, draftEntry{header: w.header, end: len(w.records)})
}

// tryAppend applies a record to the working ledger and, unless it is void, logs it.
// The fields that the ledger reads must not change afterwards.
func (w *logWriter) tryAppend(next record.Record) error {
	if w.entryBytes > maxEntryBytes && !w.closesUnassigned(next) {
		w.endEntry()
		w.beginEntry()
	}
	switch next := next.(type) {
	case *record.Decision:
		w.entryBytes += typicalRecordBytes + len(next.Attempt.RequestID)
		w.logGateway()
	case *record.Counts:
		w.entryBytes += typicalRecordBytes * (len(next.Shed) + len(next.LateResponses))
		w.logGateway()
	case *record.Attach:
		w.logGateway()
	case *record.Delivery:
		w.entryBytes += typicalRecordBytes / 4 * len(next.Tickets)
	case *record.Plans:
		w.entryBytes += len(codec.Append(nil, &next.Edits))
	}
	if err := w.ledger.Apply(next); err != nil {
		return err
	}
	w.records = append(w.records, next)
	w.entryBytes += typicalRecordBytes
	return nil
}

// closesUnassigned reports whether next is the Outcome of the ticket that the last record unassigned. The two must
// commit together: after a model server's refusal, the gateway no longer has the body for another assignment.
func (w *logWriter) closesUnassigned(next record.Record) bool {
	outcome, isOutcome := next.(*record.Outcome)
	unassign, isUnassign := w.records[len(w.records)-1].(*record.Unassign)
	return isOutcome && isUnassign && outcome.Ticket == unassign.Ticket
}

// selectGateway must precede each record that belongs to a record.Gateway.
func (w *logWriter) selectGateway(sender *session) {
	if w.sender != sender {
		w.sender, w.gatewayLogged = sender, false
	}
}

// logGateway names the selected gateway, unless the entry does so already.
func (w *logWriter) logGateway() {
	if !w.gatewayLogged {
		gateway := appendZero(&w.gateways)
		gateway.Incarnation = w.sender.reply.Gateway
		gateway.DecidedBelow = w.sender.decidedBelow
		w.gatewayLogged = true
		_ = w.ledger.Apply(gateway) // A Gateway record is never void.
		w.records = append(w.records, gateway)
		w.entryBytes += typicalRecordBytes
	}
}

// append is tryAppend for a record that the leader derives from the ledger itself.
func (w *logWriter) append(next record.Record) {
	if err := w.tryAppend(next); err != nil {
		panic(fmt.Sprintf("the working ledger voided %T%+v: %v", next, next, err))
	}
}

// endDraft ends the last entry, which may be empty if a reply needs a commit.
func (w *logWriter) endDraft() *Draft {
	if w.entryBytes > 0 || w.needsCommit {
		w.endEntry()
	}
	w.entryBytes, w.needsCommit = 0, false
	w.clusterVersion = w.ledger.ClusterVersion
	return w.Draft
}

// beginDraft reuses the draft of the step before the previous one.
func (w *logWriter) beginDraft() {
	w.Draft, w.previous = w.previous, w.Draft
	w.reset()
}
