package requestid

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MaxLead is how far ahead of cluster time a timestamped request ID may be.
const MaxLead = time.Hour

// A time outside these windows is no creation time: the request ID is random and only has the shape of a ULID or a
// UUIDv7. The bounds are constants because a request ID must parse alike on every replica and in every replay.
const (
	minEmbeddedWindow protocol.Window = 1_451_606_400 // 2016, the year of the ULID specification
	maxEmbeddedWindow protocol.Window = 2_840_140_800 // 2060
)

// ParseEmbeddedWindow returns the creation time of a UUIDv7 or ULID, or 0 for any other request ID.
//
// Lookups and routes skip the stores whose times are all earlier. A ULID in mixed case was stored without its time up
// to shard entry format 6, so isIndexed is false for it.
func ParseEmbeddedWindow(requestID []byte) (window protocol.Window, isIndexed bool) {
	var milliseconds uint64
	switch {
	case len(requestID) == uuidTextBytes && requestID[14] == '7':
		milliseconds, isIndexed = parseUUIDMilliseconds(requestID), true
	case len(requestID) == ulid.EncodedSize:
		milliseconds = parseULIDMilliseconds(requestID)
		isIndexed = !containsInRange(requestID, 'A', 'Z') || !containsInRange(requestID, 'a', 'z')
	}
	if window = protocol.Window(milliseconds / 1000); window >= minEmbeddedWindow && window < maxEmbeddedWindow {
		return window, isIndexed
	}
	return 0, false
}

// GetAttemptWindows returns the time by which an attempt's request ID expires, and the one by which it is looked up
// and routed. Each is 0 if there is none.
func GetAttemptWindows(attempt *protocol.Attempt) (created, indexed protocol.Window) {
	if attempt.OpaqueID {
		return 0, 0
	}
	created, isIndexed := ParseEmbeddedWindow(attempt.RequestID)
	if !isIndexed {
		return created, 0
	}
	return created, created
}

// GetIndexedWindow returns the second result of GetAttemptWindows.
func GetIndexedWindow(attempt *protocol.Attempt) protocol.Window {
	_, indexed := GetAttemptWindows(attempt)
	return indexed
}

// parseUUIDMilliseconds returns the time in a UUID of version 7, or 0.
func parseUUIDMilliseconds(text []byte) uint64 {
	var id uuid.UUID
	var err error
	if !ParseCanonicalUUID(text, (*[16]byte)(&id)) { // The library also takes uppercase digits, but is slower.
		id, err = uuid.ParseBytes(text)
	}
	if err != nil || id.Variant() != uuid.RFC4122 {
		return 0
	}
	return binary.BigEndian.Uint64(id[:]) >> 16
}

// parseULIDMilliseconds returns the time in a ULID, or 0. A ULID has some letter beyond F: always from May 2022 to
// 2039, and otherwise in all but one of 8 million.
func parseULIDMilliseconds(text []byte) uint64 {
	if isHexadecimal := len(bytes.TrimLeft(text, "0123456789ABCDEFabcdef")) == 0; isHexadecimal {
		return 0
	}
	id, err := ulid.ParseStrict(string(text))
	if err != nil {
		return 0
	}
	return id.Time()
}

func containsInRange(text []byte, low, high rune) bool {
	return bytes.ContainsFunc(text, func(character rune) bool { return character >= low && character <= high })
}
