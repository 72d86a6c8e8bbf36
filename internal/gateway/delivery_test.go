package gateway

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// streamRecorder collects the response of a stream.
type streamRecorder struct {
	httpserver.Exchange
	headCount          int
	body               []byte
	isEnded, isAborted bool
}

func (r *streamRecorder) StartStream([]byte)          { r.headCount++ }
func (r *streamRecorder) WriteChunk(data []byte)      { r.body = append(r.body, data...) }
func (r *streamRecorder) EndStream()                  { r.isEnded = true }
func (r *streamRecorder) EndResponse(isComplete bool) { r.isAborted = !isComplete }
func (*streamRecorder) GetUnsentBytes() int           { return 0 }
func (*streamRecorder) MarkOutput()                   {}

func newRecordedStream() (*exchange, *streamRecorder) {
	g, recorder := &gateway{config: Config{Ops: ops.New()}}, new(streamRecorder)
	g.metrics = registerMetrics(g)
	x := &exchange{conn: recorder, charge: charge{gateway: g}}
	x.Attempt.Stream = true
	return x, recorder
}

func TestFailureWithinALargeEventLeavesValidJSON(t *testing.T) {
	const eventBlockCount = 4
	event := []byte(`data: "` + strings.Repeat("a", eventBlockCount*protocol.OutputBlockBytes) + "\"\n\n")
	blocks := slices.Collect(slices.Chunk(event, protocol.OutputBlockBytes))
	for blockCount := 1; blockCount <= len(blocks); blockCount++ {
		x, recorder := newRecordedStream()
		for _, block := range blocks[:blockCount] {
			x.writeEvents(block)
		}
		x.endStream("preempted", []byte("data: {\"error\":{}}\n\n"))
		// A client dispatches only terminated events.
		events := bytes.Split(recorder.body, eventEnd)
		for _, received := range events[:len(events)-1] {
			require.True(t, json.Valid(bytes.TrimPrefix(received, []byte("data: "))), "%d blocks", blockCount)
		}
		hasErrorEvent := bytes.HasSuffix(recorder.body, []byte("{\"error\":{}}\n\n"))
		require.Equal(t, hasErrorEvent, recorder.isEnded, "%d blocks", blockCount)
		require.NotEqual(t, recorder.isEnded, recorder.isAborted, "%d blocks: a stream never ends quietly", blockCount)
	}
}

func TestIdleStreamGetsKeepalivesAndThenAnErrorEvent(t *testing.T) {
	x, recorder := newRecordedStream()
	var now time.Duration
	for ; now <= catalog.DefaultSettings.QueueTimeout; now += keepaliveCheckInterval {
		require.False(t, x.writeKeepalive(now), "a failure in the queue keeps its status code")
	}
	for ; now <= 2*maxStreamIdleTime; now += keepaliveCheckInterval {
		x.writeKeepalive(now)
	}
	require.Equal(t, bytes.Repeat(keepaliveComment, 2), recorder.body)
	require.False(t, x.Delivery.HasDeliveredContent || x.Delivery.StreamedBytes > 0)
	x.writeError(&x.gateway.scratch, errorsByCause[protocol.CodeTimeout])
	require.Contains(t, string(recorder.body), `data: {"error":`)
	require.Equal(t, 1, recorder.headCount)
	require.True(t, recorder.isEnded)
}
