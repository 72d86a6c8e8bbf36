package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/guard/ledger"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
)

var sampleHeader = record.Header{Time: 1799364006e6, LeaseUntil: 1799364008e6}

func newSampleRecords() []record.Record {
	records := []record.Record{
		&record.Plans{Version: 1, Plans: catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: 9, ReservedRPS: 9}}}}},
		&record.Gateway{Incarnation: 77, DecidedBelow: 40},
	}
	for index, id := range []string{"018f3a2b-7c4d-4e5f-8a9b-0c1d2e3f4a5b", "018F3A2B-7C4D-4E5F-8A9B-0C1D2E3F4A5B", "a1"} {
		records = append(records, &record.Decision{ID: protocol.DecisionID(index + 1), Class: protocol.Assured, Conforming: true,
			Attempt:  protocol.Attempt{Handle: 41, Tenant: 1, Model: 1, Key: 9, RequestID: []byte(id), BodyHash: 5, Arrival: sampleHeader.Time - 800},
			Proposal: protocol.Proposal{Present: true, Class: protocol.Assured, Workers: [3]protocol.WorkerID{4, 5}, Median: time.Second}})
	}
	return append(records, &record.Assign{Ticket: 1, Assignment: 1, Worker: 4}, &record.Attach{Ticket: 1}, &record.Unassign{Ticket: 1, Fenced: true},
		&record.Outcome{Ticket: 1, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true}},
		&record.Counts{Counts: protocol.Counts{From: 3, Through: 3}}, &record.Evict{PruneThrough: 8}, &record.LearnerMode{Fallback: true, Reason: "absent"})
}

func encodeSample() []byte {
	var encoder record.Encoder
	encoder.Begin(nil, sampleHeader)
	for _, next := range newSampleRecords() {
		encoder.Append(next)
	}
	return encoder.Bytes()
}

func TestEveryRecordRoundTrips(t *testing.T) {
	var decoder record.Decoder
	header, err := decoder.Begin(encodeSample())
	require.NoError(t, err)
	require.Equal(t, sampleHeader, header)
	for _, expected := range newSampleRecords() {
		require.Equal(t, expected, decoder.Next())
	}
	require.Nil(t, decoder.Next())
	require.NoError(t, decoder.Err())
}

func TestUnknownVersionIsRefused(t *testing.T) {
	entry := encodeSample()
	entry[0]++
	_, err := new(record.Decoder).Begin(entry)
	require.Error(t, err)
}

// FuzzApply checks that no entry panics the decoder or the ledger.
func FuzzApply(f *testing.F) {
	f.Add(encodeSample())
	f.Fuzz(func(t *testing.T, entry []byte) {
		var decoder record.Decoder
		header, _ := decoder.Begin(entry)
		state := ledger.New()
		state.Begin(header)
		for next := decoder.Next(); next != nil; next = decoder.Next() {
			_ = state.Apply(next)
		}
		require.LessOrEqual(t, uint64(state.OpenTicketCount()), uint64(state.LastDecision))
	})
}
