package checker

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// A block holds sorted records of one kind as columns. Each column is its compressed size in 4 bytes, and then a
// Zstandard frame, whose checksum detects damage.
const (
	columnHeaderBytes = 4
	// maxBlockBytes bounds what a damaged pack can allocate. No record has 25 columns of 10 bytes.
	maxBlockBytes = 256 * blockRecords
)

var errMalformedBlock = errors.New("a column is truncated or has the wrong count of values")

// These fail only for invalid options.
var (
	columnEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithAllLitEntropyCompression(true))
	columnDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockBytes))
)

// columnEncoding is the representation of a column's values before compression.
type columnEncoding int

const (
	// asVarint suits small values.
	asVarint columnEncoding = iota
	// asDelta suits values near that of the previous record.
	asDelta
	// asFixed64 suits hashes.
	asFixed64
)

// blockCoder appends columns to block or, with isDecoding, consumes them. So one function describes both directions.
type blockCoder struct {
	isDecoding    bool
	block, column []byte
	values        []uint64
	err           error
}

func (c *blockCoder) encodeValues(encoding columnEncoding) {
	column := c.column[:0]
	var previous uint64
	for _, value := range c.values {
		switch encoding {
		case asVarint:
			column = binary.AppendUvarint(column, value)
		case asDelta:
			column = binary.AppendVarint(column, int64(value-previous))
		case asFixed64:
			column = binary.LittleEndian.AppendUint64(column, value)
		}
		previous = value
	}
	c.column = column
	start := len(c.block)
	c.block = columnEncoder.EncodeAll(column, binary.LittleEndian.AppendUint32(c.block, 0))
	binary.LittleEndian.PutUint32(c.block[start:], uint32(len(c.block)-start-columnHeaderBytes))
}

func (c *blockCoder) decodeValues(encoding columnEncoding, count int) (err error) {
	if len(c.block) < columnHeaderBytes {
		return errMalformedBlock
	}
	end := columnHeaderBytes + int(binary.LittleEndian.Uint32(c.block))
	if end > len(c.block) {
		return errMalformedBlock
	}
	c.column, err = columnDecoder.DecodeAll(c.block[columnHeaderBytes:end], c.column[:0])
	if err != nil {
		return err
	}
	c.block = c.block[end:]
	column, values := c.column, c.values[:0]
	var value uint64
	for len(column) > 0 {
		var length int
		switch {
		case encoding == asVarint:
			value, length = binary.Uvarint(column)
		case encoding == asDelta:
			var delta int64
			delta, length = binary.Varint(column)
			value += uint64(delta)
		case len(column) >= 8:
			value, length = binary.LittleEndian.Uint64(column), 8
		}
		if length <= 0 {
			return errMalformedBlock
		}
		values = append(values, value)
		column = column[length:]
	}
	c.values = values
	if len(values) != count {
		return errMalformedBlock
	}
	return nil
}

// hasMoreColumns is false at the end of a block of a release up to 0.3.1, which lacks the last columns.
func (c *blockCoder) hasMoreColumns() bool { return !c.isDecoding || len(c.block) > 0 }

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64
}

func codeColumn[T any, F integer](c *blockCoder, records []T, encoding columnEncoding, getField func(*T) *F) {
	if !c.isDecoding {
		c.values = c.values[:0]
		for index := range records {
			c.values = append(c.values, uint64(*getField(&records[index])))
		}
		c.encodeValues(encoding)
		return
	}
	if c.err == nil {
		c.err = c.decodeValues(encoding, len(records))
	}
	if c.err == nil {
		for index, value := range c.values {
			*getField(&records[index]) = F(value)
		}
	}
}

func codeBoolColumn[T any](c *blockCoder, records []T, getField func(*T) *bool) {
	values := make([]uint8, len(records))
	for index := range records {
		if *getField(&records[index]) {
			values[index] = 1
		}
	}
	codeColumn(c, values, asVarint, func(value *uint8) *uint8 { return value })
	for index, value := range values {
		*getField(&records[index]) = value == 1
	}
}

// recordKind describes one of the three kinds of per-request record.
type recordKind[T any] struct {
	name string
	// getOrder returns what records are sorted by: the key, and then a time.
	getOrder func(*T) (history.Key, int64)
	// codeColumns must cover every field.
	codeColumns func(*blockCoder, []T)
}

var attemptKind = recordKind[history.Attempt]{
	name:     "attempts",
	getOrder: func(a *history.Attempt) (history.Key, int64) { return a.Key, a.Scheduled },
	codeColumns: func(c *blockCoder, records []history.Attempt) {
		codeColumn(c, records, asDelta, func(a *history.Attempt) *uint64 { return &a.Request })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint16 { return &a.Tenant })
		codeColumn(c, records, asDelta, func(a *history.Attempt) *int64 { return &a.Scheduled })
		codeColumn(c, records, asFixed64, func(a *history.Attempt) *uint64 { return &a.Decision })
		codeColumn(c, records, asFixed64, func(a *history.Attempt) *uint64 { return &a.Completion })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.Lag })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.FirstToken })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.Latency })
		codeColumn(c, records, asDelta, func(a *history.Attempt) *uint32 { return &a.Window })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.PromptTokens })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.CompletionTokens })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *uint16 { return &a.Gateway })
		codeColumn(c, records, asDelta, func(a *history.Attempt) *uint16 { return &a.Status })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *history.Flags { return &a.Flags })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *history.Kind { return &a.Kind })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *history.State { return &a.State })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *history.Code { return &a.Code })
		codeColumn(c, records, asVarint, func(a *history.Attempt) *history.Failure { return &a.Failure })
		if c.hasMoreColumns() {
			codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.LastToken })
			codeColumn(c, records, asVarint, func(a *history.Attempt) *uint32 { return &a.CachedTokens })
		}
	},
}

var executionKind = recordKind[history.Execution]{
	name:     "executions",
	getOrder: func(e *history.Execution) (history.Key, int64) { return e.Key, e.Start },
	codeColumns: func(c *blockCoder, records []history.Execution) {
		codeColumn(c, records, asDelta, func(e *history.Execution) *uint64 { return &e.Request })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint16 { return &e.Tenant })
		codeColumn(c, records, asDelta, func(e *history.Execution) *int64 { return &e.Start })
		codeColumn(c, records, asDelta, func(e *history.Execution) *int64 { return &e.End })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint32 { return &e.FirstToken })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint32 { return &e.HealthyService })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint32 { return &e.HealthyFirstToken })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint32 { return &e.PromptTokens })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint32 { return &e.CompletionTokens })
		codeColumn(c, records, asVarint, func(e *history.Execution) *uint16 { return &e.Node })
		codeColumn(c, records, asVarint, func(e *history.Execution) *history.State { return &e.State })
		if c.hasMoreColumns() {
			codeColumn(c, records, asFixed64, func(e *history.Execution) *uint64 { return &e.Ticket })
		}
	},
}

var eventKind = recordKind[history.AuditEvent]{
	name:     "events",
	getOrder: func(e *history.AuditEvent) (history.Key, int64) { return e.Key, e.Time },
	codeColumns: func(c *blockCoder, records []history.AuditEvent) {
		codeColumn(c, records, asDelta, func(e *history.AuditEvent) *uint64 { return &e.Request })
		codeColumn(c, records, asDelta, func(e *history.AuditEvent) *uint16 { return &e.Tenant })
		codeColumn(c, records, asDelta, func(e *history.AuditEvent) *uint64 { return &e.Decision })
		codeColumn(c, records, asDelta, func(e *history.AuditEvent) *int64 { return &e.Time })
		codeColumn(c, records, asDelta, func(e *history.AuditEvent) *uint32 { return &e.Window })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *uint32 { return &e.PromptTokens })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *uint32 { return &e.CompletionTokens })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *uint16 { return &e.Node })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *history.AuditType { return &e.Type })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *history.State { return &e.State })
		codeColumn(c, records, asVarint, func(e *history.AuditEvent) *history.Code { return &e.Code })
		codeBoolColumn(c, records, func(e *history.AuditEvent) *bool { return &e.Assured })
		codeBoolColumn(c, records, func(e *history.AuditEvent) *bool { return &e.Conforming })
		codeBoolColumn(c, records, func(e *history.AuditEvent) *bool { return &e.Billed })
		if c.hasMoreColumns() {
			codeColumn(c, records, asFixed64, func(e *history.AuditEvent) *uint64 { return &e.GeneratedID })
			codeColumn(c, records, asDelta, func(e *history.AuditEvent) *int64 { return &e.Arrival })
		}
		if c.hasMoreColumns() {
			codeColumn(c, records, asVarint, func(e *history.AuditEvent) *uint32 { return &e.CachedTokens })
		}
	},
}

// keylessEventKind holds the events with a GeneratedID. Their Request is a hash of it, below keylessBucketCount.
var keylessEventKind = recordKind[history.AuditEvent]{"keyless_events", eventKind.getOrder, eventKind.codeColumns}
