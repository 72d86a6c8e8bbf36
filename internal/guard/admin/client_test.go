package admin

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// silentTransport counts requests and answers none.
type silentTransport struct{ requestCount atomic.Int64 }

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestSlowStatusIsNotRequestedFromEveryGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := new(silentTransport)
		client := &Client{caller: caller{httpClient: &http.Client{Transport: transport}}, urls: make([]string, 36)}
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() {
			_, err := client.GetStatus(ctx)
			done <- err
		}()
		time.Sleep(2*hedgeDelay + time.Millisecond)
		assert.EqualValues(t, 3, transport.requestCount.Load(), "two silent guards must not delay the status further")
		time.Sleep(2 * time.Second)
		assert.EqualValues(t, 5, transport.requestCount.Load())
		cancel()
		assert.Error(t, <-done)
	})
}
