package record

import (
	"encoding/hex"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/protocol"
)

// formatVersion is the version of both the encoding and the ledger's rules.
const formatVersion = 1

// Header starts each log entry. An entry decodes without any earlier state.
type Header struct {
	Time protocol.Time // never lower than the previous entry's
	// LeaseUntil is the end of the lease on the reservations. A Plans record that
	// the lease refers to comes first in the entry.
	LeaseUntil protocol.Time
	// LastDecision and LastAssignment are the highest IDs before this entry.
	LastDecision   protocol.DecisionID
	LastAssignment protocol.AssignmentID
}

// deltaBase holds the values against which records code their fields.
type deltaBase struct {
	time       protocol.Time
	decision   protocol.DecisionID
	assignment protocol.AssignmentID
	handle     uint64
	uuidText   [36]byte
}

func (b *deltaBase) codeHeader(c *codec.Coder, header *Header) {
	codec.Version(c, formatVersion)
	codec.Int(c, &header.Time)
	codec.Delta(c, &header.LeaseUntil, header.Time)
	codec.Uint(c, &header.LastDecision)
	codec.Uint(c, &header.LastAssignment)
	b.time, b.decision, b.assignment, b.handle = header.Time, header.LastDecision, header.LastAssignment, 0
}

// codeRequestID stores a UUID in canonical text form as an empty ID and 16 bytes.
func (b *deltaBase) codeRequestID(c *codec.Coder, requestID *[]byte) {
	var id uuid.UUID
	text := *requestID
	if !c.Decoding() && len(text) == len(b.uuidText) {
		var err error
		if id, err = uuid.ParseBytes(text); err == nil && string(b.formatUUID(&id)) == string(text) {
			text = nil
		}
	}
	if codec.Bytes(c, &text); len(text) == 0 {
		if codec.Array(c, id[:]); c.Decoding() {
			text = b.formatUUID(&id)
		}
	}
	if c.Decoding() {
		*requestID = text
	}
}

func (b *deltaBase) formatUUID(id *uuid.UUID) []byte {
	text := hex.AppendEncode(b.uuidText[:0], id[:4])
	text = hex.AppendEncode(append(text, '-'), id[4:6])
	text = hex.AppendEncode(append(text, '-'), id[6:8])
	text = hex.AppendEncode(append(text, '-'), id[8:10])
	return hex.AppendEncode(append(text, '-'), id[10:])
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
	recordKind := record.getKind()
	codec.Uint(&e.coder, &recordKind)
	record.code(&e.coder, &e.base)
}

// Bytes returns the entry so far.
func (e *Encoder) Bytes() []byte { return e.coder.Buffer() }

// Decoder reads entries. The zero value is ready for Begin.
type Decoder struct {
	coder   codec.Coder
	base    deltaBase
	records [kindCount]Record
}

// Begin starts reading an entry and returns its header.
func (d *Decoder) Begin(entry []byte) (header Header, err error) {
	if d.records[kindGateway] == nil {
		for _, record := range []Record{new(Gateway), new(Decision), new(Assign), new(Unassign), new(Attach),
			new(Outcome), new(Counts), new(Plans), new(Evict), new(LearnerMode)} {
			d.records[record.getKind()] = record
		}
	}
	d.coder = codec.NewDecoder(entry)
	d.base.codeHeader(&d.coder, &header)
	return header, d.coder.Err()
}

// Next returns the next record, or nil at the end of the entry or after an
// error. The record and its slices are valid until the next call.
func (d *Decoder) Next() Record {
	if d.coder.Remaining() == 0 {
		return nil
	}
	var recordKind kind
	if codec.Uint(&d.coder, &recordKind); recordKind == 0 || recordKind >= kindCount {
		d.coder.Fail()
		return nil
	}
	record := d.records[recordKind]
	if record.code(&d.coder, &d.base); d.coder.Err() != nil {
		return nil
	}
	return record
}

// Err returns the error that ended the entry early, if any.
func (d *Decoder) Err() error { return d.coder.Err() }
