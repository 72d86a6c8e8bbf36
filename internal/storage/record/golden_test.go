package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func encodeEntry(header Header, records ...Record) []byte {
	var encoder Encoder
	encoder.Begin(nil, header)
	for _, record := range records {
		encoder.Append(record)
	}
	return encoder.Bytes()
}

func TestGoldenEntries(t *testing.T) {
	for recordKind := kindGateway; recordKind < kindCount; recordKind++ {
		golden.CheckBytes(t, fmt.Sprintf("%T", newRecord(recordKind))[len("*record."):], func(sample golden.Sample) []byte {
			var header Header
			record := newRecord(recordKind)
			sample.Fill(&header)
			sample.Fill(record)
			entry := encodeEntry(header, record)
			var decoder Decoder
			_, err := decoder.Begin(entry)
			require.NoError(t, err)
			require.Len(t, decoder.NextBatch(), 1)
			require.NoError(t, decoder.Err())
			return entry
		})
	}
}

// A usual request takes every omission, which no filled record does.
func TestGoldenEntryWithOmissions(t *testing.T) {
	golden.CheckBytes(t, "omissions", func(sample golden.Sample) []byte {
		var header Header
		sample.Fill(&header)
		decision := &Decision{ID: header.LastDecision + 1, Class: protocol.Assured, Conforming: true}
		decision.Attempt = protocol.Attempt{Handle: 1, RequestID: []byte("0192f3a1-7c4e-7b2d-8a31-5e6f70819203")}
		assign := &Assign{Ticket: decision.ID, Assignment: header.LastAssignment + 1}
		return encodeEntry(header, decision, assign, &Outcome{Ticket: decision.ID, Outcome: protocol.Outcome{Billed: true}})
	})
}

func TestNewerEntryIsRefusedAsSuch(t *testing.T) {
	entry := encodeEntry(Header{ClusterVersion: codec.NewestClusterVersion}, new(Attach))
	entry[0]++
	_, err := new(Decoder).Begin(entry)
	assert.Equal(t, &codec.TooOldError{Required: codec.NewestClusterVersion + 1}, err)
}
