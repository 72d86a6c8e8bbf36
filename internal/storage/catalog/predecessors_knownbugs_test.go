package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestGracefulRestartRenewsNoWaitForEarlierRegistrations(t *testing.T) {
	const reason = "the expired results of worker 1 are unavailable again"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.False(t, buildReplacedWorker(protocol.WorkerStopping).MayHaveRemoteResults(1), reason)
	})
}
