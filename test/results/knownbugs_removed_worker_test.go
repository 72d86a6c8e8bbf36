package results_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestExpiredResultStaysExpiredWhenItsDrainedWorkerReturns(t *testing.T) {
	t.Parallel()
	const reason = "a result was served after result_expired"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c, request := startCluster(t, 1, 5), newChat("delivered", 16)
		require.Equal(t, http.StatusOK, c.send(request, nil).status)
		client, err := admin.NewClientFromFile(c.GetFile())
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
		require.NoError(t, c.StopNode(worker, waitTimeout))
		require.Eventually(t, func() bool { return c.send(request, nil).status == http.StatusGone },
			waitTimeout, 50*time.Millisecond)
		require.NoError(t, c.RestartNode(worker))
		require.Never(t, func() bool { return c.send(request, nil).status == http.StatusOK },
			waitTimeout, 50*time.Millisecond, reason)
	})
}
