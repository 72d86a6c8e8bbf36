package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newMessages() []codec.Codable {
	return []codec.Codable{
		new(protocol.ShardRequest),
		new(protocol.ShardReply),
		new(protocol.Dispatch),
		new(protocol.Result),
		new(protocol.Chunk),
		new(protocol.Read),
		new(protocol.Acks),
		new(protocol.AckRequest),
		new(protocol.StorageFull),
		new(protocol.Stop),
		new(protocol.StopReply),
		new(protocol.RedirectRequest),
		new(protocol.RedirectReply),
		new(protocol.Pong),
		new(protocol.Heartbeats),
		new(protocol.Leases),
		new(protocol.HeartbeatSummary),
		new(protocol.SummaryAnswer),
		new(protocol.ShardReport),
		new(catalog.Change),
		new(protocol.BodyBlock),
	}
}

func newSampleRequest() *protocol.ShardRequest {
	outcome := protocol.Outcome{Billed: true, PromptTokens: 7, CompletionTokens: 300, Execution: 90 * time.Millisecond}
	return &protocol.ShardRequest{
		SessionHeader: protocol.SessionHeader{Shard: 3, Gateway: 1 << 63, Generation: 2, Sequence: 9},
		Synchronized:  true,
		Watches:       []protocol.Watch{{Handle: 1, Ticket: 2, Key: protocol.NewRequestKey(5, []byte("a"))}},
		Reports:       []protocol.Report{{Handle: 4, Ticket: 5, Assignment: 6, Outcome: outcome}},
		Attempts: []protocol.Attempt{
			{Handle: 7, Tenant: 5, RequestID: []byte("é"), BodyHash: 99, Arrival: 1799364006e6, Resent: true},
		},
		Counts: []protocol.Counts{{From: 10, Through: 12, Shed: []protocol.Shed{{Window: 11, Tenant: 5, Count: 8}}}},
	}
}

func TestRequestRoundTripsAndEveryTruncationFails(t *testing.T) {
	encoded := codec.Append(nil, newSampleRequest())
	var decoded protocol.ShardRequest
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, newSampleRequest(), &decoded)
	for length := range encoded {
		require.ErrorIs(
			t,
			codec.Decode(encoded[:length], new(protocol.ShardRequest)),
			codec.ErrMalformed,
			"length %d",
			length,
		)
	}
	require.ErrorIs(t, codec.Decode(append(encoded, 0), new(protocol.ShardRequest)), codec.ErrMalformed)
}

func TestTenantsCannotShareARequestKey(t *testing.T) {
	key := protocol.NewRequestKey(1, []byte("same"))
	require.NotEqual(t, key, protocol.NewRequestKey(2, []byte("same")))
	require.Equal(t, protocol.TenantID(1), key.Tenant())
}

// FuzzDecode checks that no input panics, and that what decodes is stable under encoding.
func FuzzDecode(f *testing.F) {
	f.Add(uint8(0), codec.Append(nil, newSampleRequest()))
	for index, message := range newMessages() {
		f.Add(uint8(index), codec.Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		index := int(kind) % len(newMessages())
		first := newMessages()[index]
		second := newMessages()[index]
		third := newMessages()[index]
		if codec.Decode(data, first) != nil {
			return
		}
		require.NoError(t, codec.Decode(codec.Append(nil, first), second))
		require.NoError(t, codec.Decode(codec.Append(nil, second), third))
		require.Equal(t, second, third)
	})
}
