package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The catalog is the same if an outage paused the retention for the whole lifetime of worker 2.
func TestStoppingRemoteWorkerMayHaveResultsThatAnOutageRetained(t *testing.T) {
	const reason = "the replacement's answer is final, although the stopping process may have the result"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.True(t, buildReplacedWorker(protocol.WorkerStopping).MayHaveRemoteResults(1), reason)
	})
}
