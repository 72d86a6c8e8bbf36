package results_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newSmallWindowClient returns an HTTP/2 client that accepts only 4 KiB of a response that its caller does not read.
func newSmallWindowClient(t *testing.T) *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols),
		HTTP2:     &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestResultThatWaitsInAGatewayIsNotReleased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--result-cache-bytes=0")
	for key, inputCount := range map[string]int{"pushed": 2, "read-in-blocks": 50} {
		request := newEmbeddings(assured, key, inputCount)
		request.client = newSmallWindowClient(t)
		response, err := c.open(t.Context(), request)
		require.NoError(t, err)
		sendAcks := func() { // Each Dispatch carries the Acks that wait.
			require.Equal(t, http.StatusOK, c.send(newEmbeddings(assured, "", 1), nil).status)
		}
		for range 20 {
			sendAcks()
		}
		require.NoError(t, response.Body.Close())
		retry := c.send(request, nil)
		require.EqualValues(t, inputCount, retry.get("data.#").Int(), retry)
		require.Eventually(t, func() bool {
			sendAcks()
			return c.send(request, nil).status == http.StatusGone
		}, waitTimeout, 20*time.Millisecond)
	}
}

// With one block for each, the stalled clients would hold more than the 96 MiB at which their tenant's output pauses.
func TestStalledClientsDoNotStallTheirTenant(t *testing.T) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "large", 100))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	timer := time.AfterFunc(20*time.Second, cancel) // The gateway ends the first stalled streams after 30 s.
	defer timer.Stop()
	runAll(50, func(int) {
		lookup := newLookup(first, assured, "large")
		lookup.client = newSmallWindowClient(t)
		for range 30 {
			if _, err := c.open(ctx, lookup); !assert.NoError(t, err) { //nolint:bodyclose // cancel closes it.
				return
			}
		}
	})
	stream := c.send(newStream(first, "stream", 100), nil)
	require.True(t, stream.isWholeStream(), stream)
	require.Equal(t, stream.body, c.send(newStream(first, "stream", 100), nil).body)
	for _, inputCount := range []int{5, 20} {
		require.EqualValues(t, inputCount, c.send(newEmbeddings(assured, "", inputCount), nil).get("data.#").Int())
	}
	require.NoError(t, ctx.Err())
}
