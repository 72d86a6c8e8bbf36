package history

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
)

// RunID tells a run's requests from any other traffic on the same cluster.
type RunID uint32

// MaxRequestNumber is the largest request number that fits into a request ID.
const MaxRequestNumber = 1<<48 - 1

// Key identifies a logical request. Two tenants that use the same Request use the same request ID.
type Key struct {
	Request uint64
	Tenant  uint16
}

// MakeRequestID returns the request ID of a request number: a UUIDv7 created at createdMs, or a
// UUIDv4 if createdMs is 0. Its bits are as scattered as a random UUID's, yet ParseRequestID
// recovers the number, so the checker joins the audit log with no table of IDs.
func (r RunID) MakeRequestID(request uint64, createdMs int64) uuid.UUID {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], request)
	hash := xxh3.Hash128Seed(id[:8], uint64(r))
	head, version := hash.Hi, byte(0x40)
	if createdMs != 0 {
		head, version = uint64(createdMs)<<16|head&0xffff, 0x70
	}
	binary.BigEndian.PutUint64(id[:], head)
	binary.BigEndian.PutUint16(id[8:], uint16(hash.Lo))
	id[6] = id[6]&0x0f | version
	id[8] = id[8]&0x3f | 0x80
	tail := binary.BigEndian.Uint64(id[8:])&^MaxRequestNumber | (request^xxh3.Hash(id[:10]))&MaxRequestNumber
	binary.BigEndian.PutUint64(id[8:], tail)
	return id
}

// ParseRequestID returns the request number in a request ID, or false if the ID is not this run's.
func (r RunID) ParseRequestID(text string) (uint64, bool) {
	id, err := uuid.Parse(text)
	if err != nil {
		return 0, false
	}
	request := (binary.BigEndian.Uint64(id[8:]) ^ xxh3.Hash(id[:10])) & MaxRequestNumber
	var createdMs int64
	if id.Version() == 7 {
		createdMs = int64(binary.BigEndian.Uint64(id[:]) >> 16)
	}
	return request, r.MakeRequestID(request, createdMs) == id
}

const userBytes = 4 + 8 + 2

// AppendUser appends the body's `user` field, which a worker copies into its execution record.
func (r RunID) AppendUser(buffer []byte, key Key) []byte {
	var raw [userBytes]byte
	binary.BigEndian.PutUint32(raw[:], uint32(r))
	binary.BigEndian.PutUint64(raw[4:], key.Request)
	binary.BigEndian.PutUint16(raw[12:], key.Tenant)
	return hex.AppendEncode(buffer, raw[:])
}

// ParseUser is the inverse of AppendUser. It returns false if the text is not this run's.
func (r RunID) ParseUser(text string) (Key, bool) {
	var raw [userBytes]byte
	if len(text) != 2*userBytes {
		return Key{}, false
	}
	if _, err := hex.Decode(raw[:], []byte(text)); err != nil {
		return Key{}, false
	}
	key := Key{Request: binary.BigEndian.Uint64(raw[4:]), Tenant: binary.BigEndian.Uint16(raw[12:])}
	return key, binary.BigEndian.Uint32(raw[:]) == uint32(r)
}

// HashID returns the fixed-size form in which records hold a decision's or a completion's ID.
func HashID(text string) uint64 {
	if text == "" {
		return 0
	}
	return xxh3.HashString(text)
}
