package backend

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// llama.cpp lists the same --alias for any file. Only the metadata differ, and not even those for a fine-tuned copy.
func TestOtherWeightsUnderTheSameNameAreNotBilled(t *testing.T) {
	t.Parallel()
	const reason = "another model's output is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var parameterCount, listCount atomic.Int64
		parameterCount.Store(70e9)
		f := startFixture(t, startMock(t, serveText(`{"model":"m",`+unaryBody[1:]), map[string]http.HandlerFunc{
			modelsPath: func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(writer, `{"data":[{"id":"m","owned_by":"llamacpp","meta":{"n_params":%d}}]}`, parameterCount.Load())
				listCount.Add(1)
			},
		}), 1, 0)
		result, _ := f.runChat(`{}`)
		require.Equal(t, protocol.CodeNone, result.Outcome.Cause)
		parameterCount.Store(1e9)
		earlierCount := listCount.Load()
		f.waitUntil("two further health checks", func() bool { return listCount.Load() > earlierCount+2 })
		result, _ = f.runChat(`{}`)
		require.False(t, result.Outcome.Billed, reason)
	})
}
