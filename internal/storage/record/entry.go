package record

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// formatVersion plus the cluster version selects both the encoding and the ledger's rules. Version 1 has no omissions.
// Versions 1 and 2 never set Outcome.Estimated, Outcome.FirstContentTime, Decision.OutsideShare or Counts.LateStreams.
// Versions 1 to 3 never set RequestSize.EarlierReasoningTokens,
// Counts.Uncounted, Counts.LateResponses, Shed.IsOversized or Shed.MayBeDuplicate,
// and have no Cancel record. Versions 1 to 4 never set RequestSize.MultibyteTokens.
// Versions 1 to 5 have no Plans.ModelIDs, and no model ID of over 16 bits.
// Versions 1 to 6 have no Credit or Delivery record and no Outcome.IsKeyless, and bill no failure but a cancellation.
// They have no token floor, RequestSize.IsFlex or Outcome.CachedTokens.
const (
	lastOldRulesVersion = 2
	freedTicketsVersion = 4
	creditsVersion      = 7
	formatVersion       = 7
)

// Header starts each log entry. An entry decodes without any earlier state.
type Header struct {
	// ClusterVersion is never lower than the previous entry's.
	ClusterVersion codec.ClusterVersion

	Time protocol.Time // never lower than the previous entry's
	// LeaseUntil is the end of the lease on the reservations. A Plans record that
	// the lease refers to comes first in the entry.
	LeaseUntil protocol.Time
	// LastDecision and LastAssignment are the highest IDs before this entry.
	LastDecision   protocol.DecisionID
	LastAssignment protocol.AssignmentID
	// ArchiveGeneration is the latest generation of request IDs that the lookups for the entry's decisions covered.
	ArchiveGeneration uint64
	// HasOldRules is set by the decoder for versions 1 and 2, which lack ArchiveGeneration and Plans.CapacityRPS.
	HasOldRules bool
	// OmitsFreedTickets is set by the decoder for versions 1 to 3, whose rules have no protocol.NewFreedTicketKey.
	OmitsFreedTickets bool
	// PredatesVersion7 is set by the decoder for versions 1 to 6, whose rules have no credits and no bills for failures
	// other than cancellations.
	PredatesVersion7 bool
}

// deltaBase holds the values against which records code their fields.
type deltaBase struct {
	time        protocol.Time
	decision    protocol.DecisionID
	assignment  protocol.AssignmentID
	handle      uint64
	model       protocol.ModelID
	keyOffset   int64
	hasOldRules bool
	// hasWholePlans is set before version 7, which encodes the differences between plans.
	hasWholePlans bool

	// The fields below belong to the current record.
	omitted  omissions
	uuid     [16]byte            // its request ID, if that is a canonical UUID
	uuidText *requestid.UUIDText // receives a decoded UUID
}

func (b *deltaBase) codeHeader(c *codec.Coder, header *Header) {
	version := codec.BeginFormat(c, formatVersion, &header.ClusterVersion)
	codec.Int(c, &header.Time)
	codec.Delta(c, &header.LeaseUntil, header.Time)
	codec.Uint(c, &header.LastDecision)
	codec.Uint(c, &header.LastAssignment)
	*b = deltaBase{time: header.Time, decision: header.LastDecision, assignment: header.LastAssignment}
	b.hasOldRules = version <= lastOldRulesVersion
	header.HasOldRules = b.hasOldRules
	header.OmitsFreedTickets = version < freedTicketsVersion
	header.PredatesVersion7 = version < creditsVersion
	b.hasWholePlans = header.PredatesVersion7
	if !b.hasOldRules {
		codec.Uint(c, &header.ArchiveGeneration)
	}
}

// codeRequestID stores a UUID in canonical text form as 16 bytes. Version 1 has an empty ID before them.
func (b *deltaBase) codeRequestID(c *codec.Coder, requestID *[]byte) {
	if b.omitted&omitIDLength == 0 {
		codec.Bytes(c, requestID)
		if len(*requestID) > 0 {
			return
		}
	}
	codec.Array(c, b.uuid[:])
	if c.IsDecoding() {
		b.uuidText.Format(&b.uuid)
		*requestID = b.uuidText[:]
	}
}

// Encoder builds one entry.
type Encoder struct {
	coder codec.Coder
	base  deltaBase
}

// Begin starts an entry in buffer.
func (e *Encoder) Begin(buffer []byte, header Header) {
	e.coder = codec.NewEncoder(buffer[:0])
	e.base.codeHeader(&e.coder, &header)
}

// Append adds a record.
func (e *Encoder) Append(record Record) {
	e.base.omitted = e.base.findOmissions(record)
	tag := uint32(record.getKind()) | uint32(e.base.omitted)<<kindBits
	codec.Uint(&e.coder, &tag)
	record.code(&e.coder, &e.base)
}

// Bytes returns the entry so far.
func (e *Encoder) Bytes() []byte { return e.coder.GetBuffer() }

// Decoder reads entries. The zero value is ready for Begin.
type Decoder struct {
	coder   codec.Coder
	base    deltaBase
	storage []recordStorage // by position in a batch
	batch   []Record
}

// batchSize is the most records that NextBatch returns.
const batchSize = 128

// recordStorage is reused for the records at one position of a batch.
type recordStorage struct {
	records  [kindCount]Record
	uuidText requestid.UUIDText
}

func newRecord(recordKind kind) Record {
	records := []Record{new(Gateway), new(Decision), new(Assign), new(Unassign), new(Attach),
		new(Outcome), new(Counts), new(Plans), new(Evict), new(LearnerMode), new(Cancel), new(Credit),
		new(Delivery)}
	return records[slices.IndexFunc(records, func(record Record) bool { return record.getKind() == recordKind })]
}

// Begin starts reading an entry and returns its header.
func (d *Decoder) Begin(entry []byte) (header Header, err error) {
	if d.storage == nil {
		d.storage = make([]recordStorage, batchSize)
	}
	d.coder = codec.NewDecoder(entry)
	d.base.codeHeader(&d.coder, &header)
	return header, d.coder.Err()
}

// Next returns the next record, or nil at the end of the entry or after an
// error. The record and its slices are valid until the next call.
func (d *Decoder) Next() Record { return d.decodeRecord(&d.storage[0]) }

// NextBatch is Next for several records. Its result is empty where Next returns nil.
func (d *Decoder) NextBatch() []Record {
	for d.batch = d.batch[:0]; len(d.batch) < batchSize; {
		record := d.decodeRecord(&d.storage[len(d.batch)])
		if record == nil {
			break
		}
		d.batch = append(d.batch, record)
	}
	return d.batch
}

func (d *Decoder) decodeRecord(storage *recordStorage) Record {
	if d.coder.GetRemaining() == 0 {
		return nil
	}
	var tag uint32
	codec.Uint(&d.coder, &tag)
	recordKind := kind(tag % (1 << kindBits))
	d.base.omitted = omissions(tag >> kindBits)
	if recordKind == 0 || recordKind >= kindCount {
		d.coder.Fail()
		return nil
	}
	if storage.records[recordKind] == nil {
		storage.records[recordKind] = newRecord(recordKind)
	}
	record := storage.records[recordKind]
	d.base.uuidText = &storage.uuidText
	record.code(&d.coder, &d.base)
	if d.coder.Err() != nil {
		return nil
	}
	return record
}

// Err returns the error that ended the entry early, if any.
func (d *Decoder) Err() error { return d.coder.Err() }
