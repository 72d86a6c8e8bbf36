package requestid

import "encoding/binary"

// UUIDText is a UUID in canonical form: lowercase, with four hyphens.
type UUIDText [uuidTextBytes]byte

const (
	hexDigits = "0123456789abcdef"
	// invalidDigit is above every byte, also in the low digit's position.
	invalidDigit = 0x100
)

var (
	// uuidDigitOffsets has the position in the text of each byte's first digit.
	uuidDigitOffsets = [16]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}
	digitValues      [256]uint16
	digitPairs       [256]uint16 // the two digits of each byte, in little-endian order
)

func init() {
	for value := range 256 {
		digitValues[value], digitPairs[value] = invalidDigit, uint16(hexDigits[value>>4])|uint16(hexDigits[value&15])<<8
	}
	for value := range len(hexDigits) {
		digitValues[hexDigits[value]] = uint16(value)
	}
}

// Format sets the text to that of id. It runs for every decision on every replica, and allocates nothing.
func (t *UUIDText) Format(id *[16]byte) {
	t[8], t[13], t[18], t[23] = '-', '-', '-', '-'
	for index, offset := range &uuidDigitOffsets {
		binary.LittleEndian.PutUint16(t[offset:], digitPairs[id[index]])
	}
}

// ParseCanonicalUUID reports whether text is what Format makes of some UUID, and then sets id to it.
func ParseCanonicalUUID(text []byte, id *[16]byte) bool {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	var combined uint16
	for index, offset := range &uuidDigitOffsets {
		value := digitValues[text[offset]]<<4 | digitValues[text[offset+1]]
		id[index], combined = byte(value), combined|value
	}
	return combined < invalidDigit
}
