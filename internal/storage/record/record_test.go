package record_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

var sampleHeader = record.Header{Time: 1799364006e6, LeaseUntil: 1799364008e6}

func newSampleRecords() []record.Record {
	records := []record.Record{
		&record.Plans{
			Version: 1,
			Plans:   catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: 9, ReservedRPS: 9}}}},
		},
		&record.Gateway{Incarnation: 77, DecidedBelow: 40},
	}
	for index, id := range []string{"018f3a2b-7c4d-4e5f-8a9b-0c1d2e3f4a5b", "018F3A2B-7C4D-4E5F-8A9B-0C1D2E3F4A5B", "a1"} {
		records = append(
			records,
			&record.Decision{
				ID:         protocol.DecisionID(index + 1),
				Class:      protocol.Assured,
				Conforming: true,
				Attempt: protocol.Attempt{
					Handle:    41,
					Tenant:    1,
					Model:     1,
					Key:       9,
					RequestID: []byte(id),
					BodyHash:  5,
					Arrival:   sampleHeader.Time - 800,
				},
				Proposal: protocol.Proposal{
					Present: true,
					Class:   protocol.Assured,
					Workers: [3]protocol.WorkerID{4, 5},
					Median:  time.Second,
				},
			},
		)
	}
	return append(
		records,
		&record.Assign{Ticket: 1, Assignment: 1, Worker: 4},
		&record.Attach{Ticket: 1},
		&record.Unassign{Ticket: 1, Fenced: true},
		&record.Outcome{Ticket: 1, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true}},
		&record.Counts{
			Counts: protocol.Counts{From: 3, Through: 3},
		},
		&record.Evict{PruneThrough: 8},
		&record.LearnerMode{Fallback: true, Reason: "absent"},
	)
}

func encodeSample() []byte { return encodeRecords(newSampleRecords()) }

func encodeRecords(records []record.Record) []byte {
	var encoder record.Encoder
	encoder.Begin(nil, sampleHeader)
	for _, next := range records {
		encoder.Append(next)
	}
	return encoder.Bytes()
}

func requireRecords(t *testing.T, entry []byte, records []record.Record) {
	var decoder record.Decoder
	header, err := decoder.Begin(entry)
	require.NoError(t, err)
	expectedHeader := sampleHeader
	expectedHeader.HasOldRules = entry[0] < 3
	expectedHeader.OmitsFreedTickets = entry[0] < 4
	expectedHeader.PredatesVersion7 = entry[0] < 7
	require.Equal(t, expectedHeader, header)
	for _, expected := range records {
		require.Equal(t, expected, decoder.Next())
	}
	require.Nil(t, decoder.Next())
	require.NoError(t, decoder.Err())
}

func TestEveryRecordRoundTrips(t *testing.T) { requireRecords(t, encodeSample(), newSampleRecords()) }

func TestVersion1StaysReadable(t *testing.T) {
	entry, err := hex.DecodeString(
		"0180d6b1c6e2a0b2068092f401000008010100010101090000000009014d00000000000000280202020001010001011000000005040500d00fbf0c00" +
			"018f3a2b7c4d4e5f8a9b0c1d2e3f4a5b05000000000000000202000001010001011000000005040500d00fbf0c2430313846334132422d374334442d" +
			"344535462d384139422d30433144324533463441354205000000000000000202000001010001011000000005040500d00fbf0c026131050000000000" +
			"00000303020004050304030106030b0100000000000007060000000009100a0106616273656e74",
	)
	require.NoError(t, err)
	requireRecords(t, entry, newSampleRecords())
}

func TestVersion2StaysReadable(t *testing.T) {
	entry, err := hex.DecodeString(
		"0280d6b1c6e2a0b2068092f401000008010100010101090000000009014d0000000000000028f24701011000000005040500d00f" +
			"bf0c018f3a2b7c4d4e5f8a9b0c1d2e3f4a5b0500000000000000d21f000100000005040500d00fbf0c2430313846334132422d37" +
			"4334442d344535462d384139422d3043314432453346344135420500000000000000d21f000100000005040500d00fbf0c026131" +
			"05000000000000000303020004050304030106030b0100000000000007060000000009100a0106616273656e74",
	)
	require.NoError(t, err)
	requireRecords(t, entry, newSampleRecords())
}

func TestVersions4To6StayReadable(t *testing.T) {
	// The sample has no field that versions 5 and 6 added.
	entry, err := hex.DecodeString(
		"0680d6b1c6e2a0b2068092f4010000000801010001010109000000000900014d0000000000000028f24701011000000005040500d00f" +
			"bf0c018f3a2b7c4d4e5f8a9b0c1d2e3f4a5b0500000000000000d21f000100000005040500d00fbf0c2430313846334132422d374334" +
			"442d344535462d384139422d3043314432453346344135420500000000000000d21f000100000005040500d00fbf0c02613105000000" +
			"000000000303020004050304030106030b0100000000000007060000000009100a0106616273656e74",
	)
	require.NoError(t, err)
	for entry[0] = 4; entry[0] <= 6; entry[0]++ {
		requireRecords(t, entry, newSampleRecords())
	}
}

func TestCreditRoundTrips(t *testing.T) {
	credit := &record.Credit{Ticket: 7, Key: protocol.NewRequestKey(5, []byte("a")), Model: 2, Class: protocol.Assured,
		Cause: protocol.CodeWorkerLost, PromptTokens: 11, CompletionTokens: 13, Estimated: true}
	var encoder record.Encoder
	encoder.Begin(nil, sampleHeader)
	encoder.Append(credit)
	requireRecords(t, encoder.Bytes(), []record.Record{credit})
}

// TestOmittedFieldsRoundTrip draws each field from so few values that it often has its usual one.
func TestOmittedFieldsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawBool := func() bool { return random.IntN(2) == 0 }
	var records []record.Record
	for range 5000 {
		decision := &record.Decision{
			ID:           protocol.DecisionID(random.IntN(3)),
			Class:        protocol.Class(random.IntN(2)),
			Conforming:   drawBool(),
			OutsideShare: drawBool(),
			Override: protocol.Override(
				random.IntN(2),
			),
			Cause:    protocol.Code(random.IntN(2)),
			Proposal: protocol.Proposal{Present: drawBool()},
			Attempt: protocol.Attempt{
				Handle:    random.Uint64N(3),
				Tenant:    protocol.TenantID(random.IntN(3)),
				Key:       protocol.KeyID(random.IntN(3)),
				Model:     protocol.ModelID(random.IntN(2)),
				Stream:    drawBool(),
				RequestID: []byte("a"),
			},
		}
		if drawBool() {
			decision.Attempt.RequestID = fmt.Appendf(nil, "018f3a2b-7c4d-4e5f-8a9b-0c1d%08x", random.Uint32())
		}
		if decision.Cause == protocol.CodeNone {
			decision.Attempt.BodyHash = random.Uint64()
		}
		records = append(
			records,
			decision,
			&record.Assign{
				Ticket:     protocol.DecisionID(random.IntN(3)),
				Assignment: protocol.AssignmentID(random.IntN(3)),
				Worker:     7,
				Priority:   1,
			},
			&record.Outcome{
				Ticket: 1,
				Outcome: protocol.Outcome{Cause: protocol.Code(random.IntN(2)), NeverStarted: drawBool(), Billed: drawBool(),
					FirstContentTime: protocol.Time(random.IntN(2)),
					Estimated:        drawBool(),
					BackendStatus:    uint16(random.IntN(2)), PromptTokens: random.Uint32(), CompletionTokens: random.Uint32(),
					WorkerQueue: time.Millisecond, FirstToken: time.Duration(random.IntN(2)) * time.Second, Execution: time.Minute},
			},
		)
	}
	requireRecords(t, encodeRecords(records), records)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	entry := encodeSample()
	entry[0] += byte(codec.NewestClusterVersion) + 1 // The sample has cluster version 0.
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
		require.LessOrEqual(t, uint64(state.GetOpenTicketCount()), uint64(state.LastDecision))
	})
}

func TestCancelRecordRoundTrips(t *testing.T) {
	records := append(newSampleRecords(), &record.Cancel{Ticket: 1})
	requireRecords(t, encodeRecords(records), records)
}

func TestPrefixHashesAreNotLogged(t *testing.T) {
	decision := &record.Decision{ID: 1, Attempt: protocol.Attempt{RequestID: []byte("id")}}
	expected := encodeRecords([]record.Record{decision})
	decision.Attempt.Prefixes = protocol.PrefixHashes{Level: 4, Hashes: [4]uint32{1, 2, 3, 4}}
	require.Equal(t, expected, encodeRecords([]record.Record{decision}))
}
