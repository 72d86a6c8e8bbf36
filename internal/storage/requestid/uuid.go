package requestid

import "encoding/binary"

// UUIDText is a UUID in canonical form: lowercase, with four hyphens.
type UUIDText [uuidTextBytes]byte

// The functions of this file run for every decision on every replica. They convert 8 digits at a time,
// as the bytes of a little-endian word.
const (
	uuidTextBytes = 36
	eachByte      = 0x0101010101010101
)

// formatDigits returns the lowercase hexadecimal digits of 4 bytes.
func formatDigits(data uint32) uint64 {
	word := uint64(data)
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	word = (word>>4 | word<<8) & (0x0f * eachByte)
	isLetter := (word + 6*eachByte) >> 4 & eachByte
	return word + '0'*eachByte + isLetter*('a'-'0'-10)
}

// parseDigits is the inverse of formatDigits. Its result is arbitrary for any other word.
func parseDigits(word uint64) uint32 {
	word = (word&(0x0f*eachByte) + 9*(word>>6&eachByte)) & (0x0f * eachByte)
	word = (word<<4 | word>>8) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint32(word | word>>16)
}

// Format sets the text to that of id.
func (t *UUIDText) Format(id *[16]byte) {
	order := binary.LittleEndian
	second, third := formatDigits(order.Uint32(id[4:])), formatDigits(order.Uint32(id[8:]))
	order.PutUint64(t[0:], formatDigits(order.Uint32(id[0:])))
	order.PutUint32(t[9:], uint32(second))
	order.PutUint32(t[14:], uint32(second>>32))
	order.PutUint32(t[19:], uint32(third))
	order.PutUint32(t[24:], uint32(third>>32))
	order.PutUint64(t[28:], formatDigits(order.Uint32(id[12:])))
	t[8], t[13] = '-', '-'
	t[18], t[23] = '-', '-'
}

// ParseCanonicalUUID reports whether text is what Format makes of some UUID, and then sets id to it.
func ParseCanonicalUUID(text []byte, id *[16]byte) bool {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	order := binary.LittleEndian
	var differences uint64
	words := [...]uint64{
		order.Uint64(text), uint64(order.Uint32(text[9:])) | uint64(order.Uint32(text[14:]))<<32,
		uint64(order.Uint32(text[19:])) | uint64(order.Uint32(text[24:]))<<32, order.Uint64(text[28:]),
	}
	for index, word := range words {
		data := parseDigits(word)
		order.PutUint32(id[4*index:], data)
		differences |= formatDigits(data) ^ word
	}
	return differences == 0
}
