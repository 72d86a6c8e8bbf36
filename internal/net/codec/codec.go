// Package codec is the compact binary encoding of node-to-node messages, log
// records and snapshots. A type describes its layout once, in a Code method
// that serves both directions, so an encoder and a decoder cannot disagree.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"
)

// ErrMalformed reports input that is truncated, out of range or too long.
var ErrMalformed = errors.New("malformed binary message")

// Codable is a value that describes its own layout.
type Codable interface{ Code(*Coder) }

// Coder appends values to a buffer or consumes them from one. After the first
// decoding error every further value decodes as zero. The zero Coder encodes.
type Coder struct {
	buffer   []byte
	offset   int
	decoding bool
	failed   bool

	clusterVersion ClusterVersion
}

// NewEncoder returns a Coder that appends to buffer. It may overwrite any of the buffer's spare capacity.
func NewEncoder(buffer []byte) Coder { return Coder{buffer: buffer} }

// NewDecoder returns a Coder that consumes data. Decoded byte slices alias data.
func NewDecoder(data []byte) Coder { return Coder{buffer: data, decoding: true} }

// Append appends the encoding of value to buffer. It may overwrite any of the buffer's spare capacity.
func Append(buffer []byte, value Codable) []byte { return AppendVersion(buffer, 0, value) }

// Decode decodes all of data into value, reusing the capacity of its slices.
func Decode(data []byte, value Codable) error {
	coder := NewDecoder(data)
	value.Code(&coder)
	if coder.GetRemaining() > 0 {
		return ErrMalformed
	}
	return coder.Err()
}

// IsDecoding reports whether the Coder consumes input.
func (c *Coder) IsDecoding() bool { return c.decoding }

// GetBuffer returns the encoded bytes.
func (c *Coder) GetBuffer() []byte { return c.buffer }

// GetRemaining returns the count of input bytes that are not yet decoded.
func (c *Coder) GetRemaining() int { return len(c.buffer) - c.offset }

// Err returns ErrMalformed or a *TooOldError after a decoding error.
func (c *Coder) Err() error {
	switch {
	case !c.failed:
		return nil
	case c.clusterVersion > NewestClusterVersion:
		return &TooOldError{c.clusterVersion}
	default:
		return ErrMalformed
	}
}

// Fail marks the input as malformed.
func (c *Coder) Fail() { c.failed, c.offset = true, len(c.buffer) }

// continuationBits has the high bit of each byte, which in a varint says that another byte follows.
const continuationBits = 0x8080808080808080

// writeUvarint has no branch on the length of a varint of up to 8 bytes, since the processor cannot predict it.
func (c *Coder) writeUvarint(value uint64) {
	start := len(c.buffer)
	if value >= 1<<56 || cap(c.buffer)-start < 8 {
		c.buffer = binary.AppendUvarint(c.buffer, value)
		return
	}
	word := value&0x000000000fffffff | value&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	lastBit := uint(bits.Len64(word|1)) - 1
	binary.LittleEndian.PutUint64(c.buffer[start:start+8], word|continuationBits&(1<<(lastBit&56)-1))
	c.buffer = c.buffer[:start+1+int(lastBit/8)]
}

// tryWriteByte writes a varint of one byte, if value is that small and there is room. It is inlined.
func (c *Coder) tryWriteByte(value uint64) bool {
	if value >= 0x80 || len(c.buffer) == cap(c.buffer) {
		return false
	}
	c.buffer = c.buffer[:len(c.buffer)+1]
	c.buffer[len(c.buffer)-1] = byte(value)
	return true
}

// tryReadByte reads a varint if it has one byte. It is inlined.
func (c *Coder) tryReadByte() (uint64, bool) {
	if offset := c.offset; uint(offset) < uint(len(c.buffer)) && c.buffer[offset] < 0x80 {
		c.offset++
		return uint64(c.buffer[offset]), true
	}
	return 0, false
}

func (c *Coder) readUvarint() uint64 {
	if rest := c.buffer[c.offset:]; len(rest) >= 8 {
		word := binary.LittleEndian.Uint64(rest)
		if ends := ^word & continuationBits; ends != 0 {
			c.offset += bits.TrailingZeros64(ends)/8 + 1
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	var value uint64
	for shift := uint(0); c.offset < len(c.buffer) && shift < 64; shift += 7 {
		next := c.buffer[c.offset]
		c.offset++
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return value
		}
	}
	c.Fail()
	return 0
}

func (c *Coder) readBytes(length uint64) []byte {
	if length > uint64(c.GetRemaining()) {
		c.Fail()
		return nil
	}
	start := c.offset
	c.offset += int(length)
	return c.buffer[start:c.offset:c.offset]
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, value *T) {
	if !c.decoding {
		if !c.tryWriteByte(uint64(*value)) {
			c.writeUvarint(uint64(*value))
		}
		return
	}
	decoded, isRead := c.tryReadByte()
	if !isRead {
		decoded = c.readUvarint()
	}
	*value = T(decoded)
	if uint64(*value) != decoded {
		c.Fail()
	}
}

// FlaggedUint codes value with flag as bit 32, so a format can gain optional fields: what Uint wrote has no flag.
func FlaggedUint[T ~uint32](c *Coder, value *T, flag *bool) {
	combined := uint64(*value)
	if *flag {
		combined |= 1 << 32
	}
	if Uint(c, &combined); c.decoding {
		*value, *flag = T(combined), combined>>32 == 1
		if combined>>32 > 1 {
			c.Fail()
		}
	}
}

// OptionalUint is Uint if isPresent. Otherwise it codes nothing, and decodes 0.
func OptionalUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, isPresent bool, value *T) {
	if isPresent {
		Uint(c, value)
	} else if c.decoding {
		*value = 0
	}
}

// Delta codes value as a zigzag varint of its difference from base.
func Delta[T ~int64 | ~uint64](c *Coder, value *T, base T) {
	if !c.decoding {
		difference := int64(*value - base)
		if zigzag := uint64(difference<<1 ^ difference>>63); !c.tryWriteByte(zigzag) {
			c.writeUvarint(zigzag)
		}
		return
	}
	zigzag, isRead := c.tryReadByte()
	if !isRead {
		zigzag = c.readUvarint()
	}
	*value = base + T(int64(zigzag>>1)^-int64(zigzag&1))
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int64](c *Coder, value *T) { Delta(c, value, 0) }

// Duration codes a duration, truncated to whole microseconds.
func Duration(c *Coder, value *time.Duration) {
	microseconds := value.Microseconds()
	Int(c, &microseconds)
	if c.decoding {
		*value = time.Duration(microseconds) * time.Microsecond
	}
}

// Fixed64 codes a hash, timestamp or random identifier in 8 bytes.
func Fixed64[T ~uint64 | ~int64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
	} else if data := c.readBytes(8); data != nil {
		*value = T(binary.LittleEndian.Uint64(data))
	} else {
		*value = 0
	}
}

// Array codes exactly len(value) bytes.
func Array(c *Coder, value []byte) {
	if c.decoding {
		copy(value, c.readBytes(uint64(len(value))))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Flags codes booleans as one varint, the first in the lowest bit.
func Flags(c *Coder, flags ...*bool) {
	var mask uint64
	if c.decoding {
		isRead := false
		mask, isRead = c.tryReadByte()
		if !isRead {
			mask = c.readUvarint()
		}
		for index, flag := range flags {
			*flag = mask>>(index&63)&1 == 1
		}
		return
	}
	for index, flag := range flags {
		var bit uint64
		if *flag { // This compiles to no branch.
			bit = 1
		}
		mask |= bit << (index & 63)
	}
	if !c.tryWriteByte(mask) {
		c.writeUvarint(mask)
	}
}

// Bytes codes a length-prefixed byte slice. The decoded slice aliases the input.
func Bytes(c *Coder, value *[]byte) {
	if c.decoding {
		*value = c.readBytes(c.readUvarint())
	} else {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
	}
}

// String codes a length-prefixed string.
func String(c *Coder, value *string) {
	if c.decoding {
		*value = string(c.readBytes(c.readUvarint()))
	} else {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
	}
}

// SliceFunc codes a length-prefixed slice. Each element must occupy at least
// one byte, which bounds what a corrupt length can allocate.
func SliceFunc[T any](c *Coder, values *[]T, codeElement func(*Coder, *T)) {
	length := uint64(len(*values))
	Uint(c, &length)
	if !c.decoding {
		for index := range *values {
			codeElement(c, &(*values)[index])
		}
		return
	}
	*values = (*values)[:0]
	var zero T
	for ; length > 0 && !c.failed; length-- {
		*values = append(*values, zero)
		codeElement(c, &(*values)[len(*values)-1])
	}
}

// Slice codes a length-prefixed slice of Codable elements.
func Slice[T any, P interface {
	*T
	Codable
}](c *Coder, values *[]T) {
	SliceFunc(c, values, func(c *Coder, element *T) { P(element).Code(c) })
}

// Version codes a format version and fails on any other than expected.
func Version(c *Coder, expected uint8) {
	version := expected
	Uint(c, &version)
	if version != expected {
		c.Fail()
	}
}
