package requestid

import (
	"encoding/binary"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ParseEmbeddedWindow returns the creation time of a UUIDv7 or ULID, at least 1,
// or 0 for any other request ID.
func ParseEmbeddedWindow(requestID []byte) protocol.Window {
	var milliseconds uint64
	switch {
	case len(requestID) == uuidTextBytes && requestID[14] == '7':
		var id uuid.UUID
		var err error
		if !ParseCanonicalUUID(requestID, (*[16]byte)(&id)) { // The library also takes uppercase digits, but is slower.
			id, err = uuid.ParseBytes(requestID)
		}
		if err != nil || id.Variant() != uuid.RFC4122 {
			return 0
		}
		milliseconds = binary.BigEndian.Uint64(id[:]) >> 16
	case len(requestID) == ulid.EncodedSize:
		id, err := ulid.ParseStrict(string(requestID))
		if err != nil {
			return 0
		}
		milliseconds = id.Time()
	default:
		return 0
	}
	return max(protocol.Window(milliseconds/1000), 1)
}
