package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The output is buffered at half of the deadline. A stream's write may precede or follow the end of its request.
func TestWaitForAWriteCountsTowardTheDeadline(t *testing.T) {
	const deadline = 200 * time.Millisecond
	contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
	for _, test := range []struct{ isStream, isWrittenFirst bool }{{false, false}, {true, false}, {true, true}} {
		for writeDelay, expectedCount := range map[time.Duration]uint32{deadline / 4: 0, deadline: 1} {
			h := newHarness(t, 1, RouteAuto)
			h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
			h.runFor(time.Second)
			request := newRequest(assuredTenant)
			request.Attempt.Stream = test.isStream
			call := h.startRunning(request)
			h.runFor(deadline / 2)
			result := protocol.Result{Body: []byte("answer")}
			if test.isStream {
				h.Workers.HandleChunk(h.time, call,
					&protocol.Chunk{Handle: h.getLastDispatch().Handle, Kind: protocol.ChunkPushed, Data: result.Body,
						HasContent: true})
				result.Body = nil
			}
			h.sendResult(call, result)
			require.True(t, request.HasDeadline())
			writtenAt := h.time + writeDelay
			if test.isWrittenFirst {
				h.RecordWrite(request, writtenAt)
			}
			closed := completedOnWorker1
			closed.LoggedLatency = deadline / 2
			h.update(request, closed)
			require.Len(t, h.finished, 1)
			h.RecordWrite(request, writtenAt)
			h.RecordWrite(request, writtenAt+time.Second)
			h.runFor(3 * time.Second)
			var lateCount uint32
			for _, counts := range h.takeItems().Counts {
				for _, late := range counts.LateResponses {
					lateCount += late.Count
				}
			}
			require.Equal(t, expectedCount, lateCount, "%+v, writeDelay=%s", test, writeDelay)
		}
	}
}
