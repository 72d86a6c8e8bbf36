package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// ErrCorrupt marks data that fails a checksum, the hash chain or a continuity check.
var ErrCorrupt = errors.New("corrupt log")

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// Kind is the type of an entry. The values are stored on disk, and the first two equal the Raft
// library's EntryNormal and EntryConfChangeV2.
type Kind uint8

// The kinds of entry.
const (
	KindEmpty            Kind = 0 // a barrier, such as the first entry of a term
	KindMembershipChange Kind = 2 // adds, promotes or removes one member
	KindApplication      Kind = 3 // data for the state machine
	KindSeal             Kind = 4 // the last entry of a sealed segment
	KindBootstrap        Kind = 5 // entry 1, with the initial membership
)

// Entry is one position of the log. Data is immutable.
type Entry struct {
	Index uint64
	Term  uint64
	Kind  Kind
	Data  []byte
}

// entryOverheadBytes approximates the memory that an entry occupies besides its data.
const entryOverheadBytes = 256

// GetEntryCost returns the bytes that an entry with the given data counts toward size limits.
func GetEntryCost(data []byte) int64 { return int64(len(data)) + entryOverheadBytes }

// Hash is a value of the hash chain. The chain starts from the zero Hash and covers every
// committed entry, so it is equal on all replicas at equal indexes.
type Hash [sha256.Size]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d characters, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Checkpoint is the value of the hash chain after the entry at Index.
type Checkpoint struct {
	Index uint64
	Hash  Hash
}

// Extend returns the checkpoint after entries, which must follow c.
func (c Checkpoint) Extend(entries []Entry) Checkpoint {
	digest := sha256.New()
	prefix := make([]byte, 0, 64)
	for _, entry := range entries {
		prefix = append(prefix[:0], c.Hash[:]...)
		prefix = binary.LittleEndian.AppendUint64(prefix, entry.Index)
		prefix = binary.LittleEndian.AppendUint64(prefix, entry.Term)
		digest.Reset()
		digest.Write(append(prefix, byte(entry.Kind)))
		digest.Write(entry.Data)
		digest.Sum(c.Hash[:0])
		c.Index = entry.Index
	}
	return c
}

// Membership lists the members of a group, each list in ascending order.
type Membership struct {
	Voters    []uint64
	NonVoters []uint64
}

// Contains reports whether id is a voter or a non-voter.
func (m Membership) Contains(id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.NonVoters, id)
}

// ListMembers returns all members in ascending order.
func (m Membership) ListMembers() []uint64 {
	return slices.Sorted(slices.Values(slices.Concat(m.Voters, m.NonVoters)))
}
