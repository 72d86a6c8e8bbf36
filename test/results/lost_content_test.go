package results_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The clients leave before their first tokens exist. The paused gateway then finds both, and may write before it reads.
func TestContentWrittenAfterTheClientLeftIsNotBilled(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprintf("http2=%t", isHTTP2), func(t *testing.T) {
			t.Parallel()
			const streamCount, firstTokenTime = 100, 2 * time.Second
			c := startCluster(t, 1, 4000, "--noise-sigma=0", "--prefill-share=0.5")
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			defer transport.CloseIdleConnections()

			ctx, leave := context.WithCancel(t.Context())
			time.AfterFunc(firstTokenTime-400*time.Millisecond, func() {
				assert.NoError(t, c.SignalNode(first, syscall.SIGSTOP))
				time.Sleep(20 * time.Millisecond)
				leave()
			})
			runAll(streamCount, func(index int) {
				request := newStream(first, fmt.Sprint(index), 200)
				request.path = "/v1/completions"
				request.body = `{"model":"sim","stream":true,"max_tokens":200,"prompt":"` + strings.Repeat("a ", 64) + `"}`
				request.client = &http.Client{Transport: transport}
				_, err := c.open(ctx, request) //nolint:bodyclose // There is no response.
				assert.ErrorIs(t, err, context.Canceled)
			})
			time.Sleep(800 * time.Millisecond)
			require.NoError(t, c.SignalNode(first, syscall.SIGCONT))
			time.Sleep(time.Second)

			var billedCount atomic.Int64
			runAll(streamCount, func(index int) {
				status := c.cancelRequest(fmt.Sprint(index))
				assert.Equal(t, "cancelled", status.get("error.code").Str, status)
				if status.get("billed").Bool() {
					billedCount.Add(1)
				}
			})
			require.Zero(t, billedCount.Load())
		})
	}
}
