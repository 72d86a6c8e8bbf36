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
func ParseEmbeddedWindow(requestID []byte) protocol.Window {
	var milliseconds uint64
	switch {
	case len(requestID) == uuidTextBytes && requestID[14] == '7':
		milliseconds = parseUUIDMilliseconds(requestID)
	case len(requestID) == ulid.EncodedSize:
		milliseconds = parseULIDMilliseconds(requestID)
	}
	if window := protocol.Window(milliseconds / 1000); window >= minEmbeddedWindow && window < maxEmbeddedWindow {
		return window
	}
	return 0
}

// GetAttemptWindow returns the creation time of an attempt's request ID, or 0 if it has none or is declared opaque.
func GetAttemptWindow(attempt *protocol.Attempt) protocol.Window {
	if attempt.OpaqueID {
		return 0
	}
	return ParseEmbeddedWindow(attempt.RequestID)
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

// parseULIDMilliseconds returns the time in a ULID, or 0. A generator writes a ULID in one letter case, and with some
// letter beyond F: always from May 2022 to 2039, and otherwise in all but one of 8 million.
func parseULIDMilliseconds(text []byte) uint64 {
	isHexadecimal := len(bytes.TrimLeft(text, "0123456789ABCDEFabcdef")) == 0
	isMixedCase := containsInRange(text, 'A', 'Z') && containsInRange(text, 'a', 'z')
	if isHexadecimal || isMixedCase {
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
