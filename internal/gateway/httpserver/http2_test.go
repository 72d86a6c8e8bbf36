package httpserver

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 20 * time.Second}
}

func TestHTTP2RequestsShareOneConnection(t *testing.T) {
	f, client := startServer(t, time.Minute), newHTTP2Client(t)
	var group sync.WaitGroup
	for index := range testBodyLimit {
		group.Go(func() {
			expected := strings.Repeat("x", index)
			var body io.Reader = strings.NewReader(expected)
			if index%2 == 1 {
				body = io.MultiReader(body) // hides the length
			}
			response, err := client.Post("http://"+f.address+"/", "text/plain", body)
			if assert.NoError(t, err) {
				defer func() { _ = response.Body.Close() }()
				actual, err := io.ReadAll(response.Body)
				assert.NoError(t, err)
				assert.Equal(t, expected, string(actual))
				assert.Equal(t, 2, response.ProtoMajor)
			}
		})
	}
	group.Wait()
	assert.Equal(t, 1, f.GetConnectionCount())
}
