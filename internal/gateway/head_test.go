package gateway_test

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// The bodies are invalid, so only a refusal from the head is a 429.
func TestBacklogIsShedFromItsHeadsAndKeepsTheContract(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, Slots: 8, CapacityRPS: 100})
	c.send(t, http.StatusOK, call{body: formatChat(1, false)})
	// The requests of one HTTP/2 connection must fit its receive buffer to arrive during the pause.
	for protocol, bodyBytes := range map[string]int{"HTTP/1.1": 20_000, "HTTP/2.0": 10} {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 1000}
		transport.Protocols.SetHTTP1(protocol == "HTTP/1.1")
		transport.Protocols.SetUnencryptedHTTP2(protocol == "HTTP/2.0")
		t.Cleanup(transport.CloseIdleConnections)
		c.client.Transport = retryCountTransport{transport}
		c.send(t, http.StatusOK, call{body: formatChat(1, false)})

		require.NoError(t, c.SignalNode("gateway-1", syscall.SIGSTOP))
		answers := make([]answer, 1000)
		var senders sync.WaitGroup
		for index := range answers {
			request := call{tenant: "hobby", body: strings.Repeat("x", bodyBytes)}
			if index%100 == 0 {
				request = call{body: formatChat(1, false)}
			}
			senders.Go(func() { answers[index] = c.sendOnce(t, request) })
		}
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, c.SignalNode("gateway-1", syscall.SIGCONT))
		senders.Wait()

		shedCount := 0
		for index, result := range answers {
			require.Equal(t, protocol, result.Proto)
			if index%100 == 0 {
				assert.Equal(t, "assured", result.Header.Get("Floorguard-Class"), result.body)
			} else if result.StatusCode != http.StatusBadRequest {
				shedCount++
				require.Equal(t, "overloaded", result.getField("error.code"))
				require.False(t, result.Close)
				hintMS, _ := strconv.Atoi(result.Header.Get("retry-after-ms"))
				require.GreaterOrEqual(t, hintMS, 2000, "the SDKs' own delay before their third retry")
			}
		}
		require.Positive(t, shedCount, protocol)
	}
}

// retryCountTransport numbers each request as an official SDK does its second retry.
type retryCountTransport struct{ http.RoundTripper }

func (t retryCountTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("X-Stainless-Retry-Count", "2")
	return t.RoundTripper.RoundTrip(request)
}
