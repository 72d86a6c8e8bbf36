// Package varint encodes the sequences of unsigned integers and byte strings that make up log
// frames and replication messages.
package varint

import "encoding/binary"

// Append appends each value as an unsigned varint.
func Append(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends the length of data, then data.
func AppendBytes(buffer, data []byte) []byte {
	return append(Append(buffer, uint64(len(data))), data...)
}

// FromBool returns 1 for true and 0 for false.
func FromBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Decoder reads values in order. After invalid input it returns zero values.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a Decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Read returns the next integer.
func (d *Decoder) Read() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		*d = Decoder{failed: true}
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadCount returns a number of elements, which cannot exceed the number of remaining bytes.
func (d *Decoder) ReadCount() int {
	count := d.Read()
	if count > uint64(len(d.data)) {
		*d = Decoder{failed: true}
		return 0
	}
	return int(count)
}

// ReadBytes returns the next byte string, which aliases the input, or nil if it is empty.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadCount()
	if length == 0 {
		return nil
	}
	data := d.data[:length:length]
	d.data = d.data[length:]
	return data
}

// IsComplete reports whether the input was valid and has been read to its end.
func (d *Decoder) IsComplete() bool { return !d.failed && len(d.data) == 0 }
