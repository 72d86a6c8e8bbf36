package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestCountsListAStreamWithoutATimelyFirstTokenOnce(t *testing.T) {
	const deadline = 200 * time.Millisecond
	for _, test := range []struct {
		tenant     protocol.TenantID
		delay      time.Duration
		hasContent bool
		expected   []protocol.DecisionID
	}{
		{assuredTenant, deadline / 2, true, nil},
		{assuredTenant, deadline / 2, false, []protocol.DecisionID{50}},
		{assuredTenant, deadline, true, []protocol.DecisionID{50}},
		{bestEffortTenant, deadline, false, nil},
	} {
		h := newHarness(t, 1, RouteAuto)
		contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
		h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
		request := newRequest(test.tenant)
		request.Attempt.Stream = true
		link := h.startRunning(request)
		h.runFor(test.delay)
		h.Workers.HandleChunk(h.time, link, &protocol.Chunk{
			Handle: h.getLastDispatch().Handle, Kind: protocol.ChunkPushed, HasContent: test.hasContent, Data: []byte("event"),
		})
		h.runFor(3 * time.Second)
		var lateStreams []protocol.DecisionID
		for _, counts := range h.takeItems().Counts {
			lateStreams = append(lateStreams, counts.LateStreams...)
		}
		require.Equal(t, test.expected, lateStreams, "%+v", test)
	}
}
