package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// RecoveryCause says why a replica must catch up before it votes. The values are stored on disk.
type RecoveryCause uint8

// The recovery causes.
const (
	CauseNone       RecoveryCause = 0
	CauseMoved      RecoveryCause = 1 // the directory is a copy that the watermark or the operator shows to be current
	CauseRestored   RecoveryCause = 2 // the operator declared a restore
	CauseEmpty      RecoveryCause = 3 // the directory had no log
	CauseDamaged    RecoveryCause = 4 // durable data failed a check
	CauseRolledBack RecoveryCause = 5 // a peer or the watermark recorded a later write
	CauseCopied     RecoveryCause = 6 // the directory is a copy of unknown age
)

// String returns the name of the cause.
func (c RecoveryCause) String() string {
	return [...]string{
		"none", "moved", "restored", "empty", "damaged", "rolled back", "copied", "unknown",
	}[min(c, CauseCopied+1)]
}

// Combine returns the cause of a replica that has both c and other. CauseRestored prevails,
// because with it the operator accepts lost writes. CauseMoved yields to any cause, and CauseCopied to a known loss.
func (c RecoveryCause) Combine(other RecoveryCause) RecoveryCause {
	if other == CauseRestored || c == CauseNone || c == CauseMoved && other != CauseNone ||
		c == CauseCopied && other > CauseMoved {
		return other
	}
	return c
}

// PeerRecord is the newest durable write that a peer has reported.
type PeerRecord struct {
	ID          uint64
	Incarnation uint64 // identifies the peer's process
	Sequence    uint64
}

// State is the durable state of a replica besides its entries.
type State struct {
	Term, Vote, Commit uint64
	// Sequence increases with every Batch, so a rollback of the disk lowers it.
	Sequence uint64
	Recovery RecoveryCause
	Peers    []PeerRecord
	// MinimumLog is the last entry of the log from which the group resumed, until this log has a later one.
	// It is not part of a frame (minimum_log.go).
	MinimumLog EntryID
}

// EntryID identifies an entry within one history.
type EntryID struct{ Term, Index uint64 }

// Batch is one atomic change of the log.
type Batch struct {
	// ResetIndex, if not zero, discards all entries: the log continues after the snapshot at that index.
	ResetIndex uint64
	// Entries are consecutive. They replace all entries from the first one's index on.
	Entries []Entry
	State   State
}

// A frame holds the batches of one write and one fdatasync:
//
//	salt of the file (u64) | payload length (u32) | CRC-32C of the payload (u32) | payload
//
// The payload holds the frame number, the last State, and each batch's reset index and entries.
// The salt tells frames from zeros and from the old contents of a recycled file.
const frameHeaderBytes = 16

type frame struct {
	number  uint64 // consecutive across files
	batches []Batch
	state   State
}

// CodeEntries codes consecutive entries. Decoded data aliases the input.
func CodeEntries(c *codec.Coder, entries *[]Entry) {
	var index uint64
	if len(*entries) > 0 {
		index = (*entries)[0].Index
	}
	codec.Uint(c, &index)
	codec.SliceFunc(c, entries, func(c *codec.Coder, entry *Entry) {
		codec.Uint(c, &entry.Term)
		codec.Uint(c, &entry.Kind)
		codec.Bytes(c, &entry.Data)
		if c.IsDecoding() {
			entry.Index = index
			index++
		}
	})
}

// Code implements codec.Codable.
func (r *PeerRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Fixed64(c, &r.Incarnation)
	codec.Uint(c, &r.Sequence)
}

func (f *frame) Code(c *codec.Coder) {
	for _, field := range []*uint64{&f.number, &f.state.Term, &f.state.Vote, &f.state.Commit, &f.state.Sequence} {
		codec.Uint(c, field)
	}
	codec.Uint(c, &f.state.Recovery)
	codec.Slice(c, &f.state.Peers)
	codec.SliceFunc(c, &f.batches, func(c *codec.Coder, batch *Batch) {
		codec.Uint(c, &batch.ResetIndex)
		CodeEntries(c, &batch.Entries)
	})
}

// encodeFrame overwrites buffer with f.
func encodeFrame(buffer []byte, salt uint64, f frame) []byte {
	buffer = codec.Append(append(buffer[:0], make([]byte, frameHeaderBytes)...), &f)
	payload := buffer[frameHeaderBytes:]
	binary.LittleEndian.PutUint64(buffer, salt)
	binary.LittleEndian.PutUint32(buffer[8:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(buffer[12:], crc32.Checksum(payload, castagnoli))
	return buffer
}

// decodeFrame returns the frame at the start of data and its size, which is zero if it is invalid.
func decodeFrame(data []byte, salt uint64) (f frame, size int) {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data) != salt {
		return frame{}, 0
	}
	size = frameHeaderBytes + int(binary.LittleEndian.Uint32(data[8:]))
	if size > len(data) ||
		crc32.Checksum(data[frameHeaderBytes:size], castagnoli) != binary.LittleEndian.Uint32(data[12:]) {
		return frame{}, 0
	}
	if codec.Decode(data[frameHeaderBytes:size], &f) != nil {
		return frame{}, 0
	}
	return f, size
}

// containsFrame reports whether a valid frame starts anywhere in data.
func containsFrame(data []byte, salt uint64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(data, pattern)
		if offset < 0 {
			return false
		}
		if _, size := decodeFrame(data[offset:], salt); size > 0 {
			return true
		}
		data = data[offset+1:]
	}
}
