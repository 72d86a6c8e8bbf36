package gateway

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// streamRecorder collects the chunks of a stream that has started.
type streamRecorder struct {
	httpserver.Exchange
	body []byte
}

func (r *streamRecorder) WriteChunk(data []byte) { r.body = append(r.body, data...) }

func (*streamRecorder) EndStream() {}

func TestFailureWithinALargeEventLeavesValidJSON(t *testing.T) {
	const reason = "a truncated event precedes the error"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		g, recorder := &gateway{config: Config{Ops: ops.New()}}, new(streamRecorder)
		g.metrics = registerMetrics(g)
		x := &exchange{conn: recorder, charge: charge{gateway: g}}
		x.StreamedBytes, x.HasDeliveredContent = 1, true
		event := []byte(`data: "` + strings.Repeat("a", 4*protocol.OutputBlockBytes) + "\"\n\n")
		for block := range slices.Chunk(event[:3*protocol.OutputBlockBytes], protocol.OutputBlockBytes) {
			x.writeEvents(block)
		}
		x.endStream("preempted", []byte("data: {\"error\":{}}\n\n"))
		for received := range bytes.SplitSeq(bytes.TrimSpace(recorder.body), eventEnd) {
			require.True(t, json.Valid(bytes.TrimPrefix(received, []byte("data: "))), reason)
		}
	})
}
