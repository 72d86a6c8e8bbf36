package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func (h *harness) requestAvailability(link *Link) (answer *protocol.Availability) {
	h.handleWorkerFrame = func(_ protocol.Frame, message codec.Codable) { answer = message.(*protocol.Availability) }
	require.NoError(h.t, h.Workers.HandleWorkerFrame(h.time, link, protocol.FrameAvailabilityRequest, nil))
	h.handleWorkerFrame = nil
	return answer
}

func TestAvailabilityListsOnlyShardsFromWhichAClientCanFetch(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault func(*harness)
		expected    []protocol.ShardID
	}{
		"silent shard":    {func(h *harness) { h.silentShards[1] = true }, []protocol.ShardID{0, 2}},
		"stale catalog":   {func(h *harness) { h.catalogFrozen = true }, nil},
		"closed listener": {func(h *harness) { h.HandleListenerClose() }, nil},
		"suspended keys": {func(h *harness) {
			h.publish(catalog.Change{Restore: catalog.Restore{Epoch: 1, Suspension: catalog.Suspension{APIKeys: true}}})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3, RouteAuto)
			h.Workers.HandleDialRequest(h.time, &protocol.DialRequest{Address: "worker-a"})
			link := h.connectWorker()
			require.True(t, h.requestAvailability(link).HasAllShards)
			testCase.injectFault(h)
			h.runFor(10 * time.Second)
			require.Equal(t, &protocol.Availability{Shards: testCase.expected}, h.requestAvailability(link))
		})
	}
}

func TestDialRequestForAnUnlistedAddressIsIgnored(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.Workers.HandleDialRequest(h.time, &protocol.DialRequest{Address: "unlisted"})
	require.Empty(t, h.dialed)
}

func TestMovedTenantsSilentShardPausesNoOtherTenantsRetention(t *testing.T) {
	h := newHarness(t, 3, RouteAuto)
	h.Workers.HandleDialRequest(h.time, &protocol.DialRequest{Address: "worker-a"})
	link := h.connectWorker()
	owners := []catalog.Owner{
		{Shard: 2, State: catalog.OwnerSealed},
		{Sequence: 1, Shard: 1, State: catalog.OwnerSealed},
		{Sequence: 2, Shard: 2},
	}
	h.publish(catalog.Change{PlansVersion: 2, Plans: h.state.Plans,
		Ownerships: catalog.Ownerships{{Tenant: lightTenant, Owners: owners}}})
	require.Empty(t, h.requestAvailability(link).Exclusions)
	h.silentShards[1] = true
	h.runFor(10 * time.Second)
	require.Equal(t, &protocol.Availability{
		Shards:     []protocol.ShardID{0, 2},
		Exclusions: []protocol.TenantShard{{Tenant: lightTenant, Shard: 2}},
	}, h.requestAvailability(link))
}
