package httpclient

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// recorder is a Handler that keeps the response.
type recorder struct {
	head  Head
	body  []byte
	ended chan error
}

func (r *recorder) HandleHead(head Head) error   { r.head = head; return nil }
func (r *recorder) HandleBody(data []byte) error { r.body = append(r.body, data...); return nil }
func (r *recorder) HandleEnd(err error)          { r.ended <- err }

func newClient(t *testing.T, rootURL string, config *tls.Config) *Client {
	loop, err := eventloop.New(0)
	require.NoError(t, err)
	go loop.Run(t.Context(), func() time.Duration { return time.Hour })
	root, err := url.Parse(rootURL)
	require.NoError(t, err)
	client := New(Config{Root: root, ConnectTimeout: time.Minute, TLS: config}, loop)
	t.Cleanup(func() { client.CloseIdleConnections(0) })
	return client
}

func fetchResponse(client *Client, request Request) (*recorder, error) {
	response := &recorder{ended: make(chan error, 1)}
	client.Send(new(Exchange), request, response)
	return response, <-response.ended
}

func TestBodiesOfAnySizeAreEchoed(t *testing.T) {
	for name, newServer := range map[string]func(http.Handler) *httptest.Server{"http": httptest.NewServer, "https": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			server := newServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				writer.Header().Set("Retry-After", request.URL.Path+" "+request.RemoteAddr)
				_, _ = writer.Write(body)
			}))
			defer server.Close()
			client := newClient(t, server.URL+"/root", server.Client().Transport.(*http.Transport).TLSClientConfig)
			var connections []string
			for _, byteCount := range []int{0, 1, 3000, bufferBytes - 100, bufferBytes, 16 << 20, 1} {
				expected := bytes.Repeat([]byte("0123456789"), byteCount)[:byteCount]
				response, err := fetchResponse(client, Request{Path: "/path", Body: expected})
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, response.body), "%d of %d bytes", len(response.body), byteCount)
				require.Contains(t, response.head.RetryAfter, "/root/path ")
				connections = append(connections, response.head.RetryAfter)
			}
			require.Less(t, len(slices.Compact(slices.Clone(connections))), len(connections), "connections are reused")

			server.CloseClientConnections()
			require.Eventually(t, func() bool {
				client.mutex.Lock()
				defer client.mutex.Unlock()
				return !slices.ContainsFunc(client.idle, func(c *connection) bool { return !c.isClosed })
			}, time.Minute, time.Millisecond)
			_, err := fetchResponse(client, Request{Path: "/"})
			require.NoError(t, err)
		})
	}
}

// collector is a recorder that is also a BodyCollector.
type collector struct {
	recorder
	directBytes int
}

func (c *collector) HandleHead(head Head) error {
	c.body = make([]byte, 0, head.ContentLength)
	return nil
}

func (c *collector) GetFreeBuffer() []byte { return c.body[len(c.body):cap(c.body)] }

func (c *collector) HandleBody(data []byte) error {
	if &data[0] == &c.GetFreeBuffer()[0] {
		c.directBytes += len(data)
	}
	return c.recorder.HandleBody(data)
}

func TestLongBodyIsReadIntoTheHandlersMemory(t *testing.T) {
	for name, newServer := range map[string]func(http.Handler) *httptest.Server{"http": httptest.NewServer, "https": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			server := newServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
				for part := range slices.Chunk(body, 100_001) {
					_, _ = writer.Write(part)
					writer.(http.Flusher).Flush()
					time.Sleep(time.Millisecond)
					if request.URL.Path == "/truncated" {
						return
					}
				}
			}))
			defer server.Close()
			client := newClient(t, server.URL, server.Client().Transport.(*http.Transport).TLSClientConfig)
			fetch := func(request Request) (*collector, error) {
				response := &collector{recorder: recorder{ended: make(chan error, 1)}}
				client.Send(new(Exchange), request, response)
				return response, <-response.ended
			}
			for _, byteCount := range []int{3 << 20, 1, 200_003, bufferBytes + 1, 1} {
				expected := bytes.Repeat([]byte("0123456789"), byteCount)[:byteCount]
				response, err := fetch(Request{Path: "/", Body: expected})
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, response.body), "%d of %d bytes", len(response.body), byteCount)
				require.GreaterOrEqual(t, response.directBytes, byteCount-2*bufferBytes)
			}
			_, err := fetch(Request{Path: "/truncated", Body: make([]byte, 1<<20)})
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		})
	}
}

func TestUntrustedCertificateGetsNoRequest(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	_, err := fetchResponse(newClient(t, server.URL, nil), Request{Path: "/"})
	require.ErrorIs(t, err, ErrNotSent)
}

func TestCloseEndsTheExchangeAtAnyTime(t *testing.T) {
	server := httptest.NewServer(
		http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }),
	)
	defer server.Close()
	client := newClient(t, server.URL, nil)
	for delay := range 100 {
		var x Exchange
		response := &recorder{ended: make(chan error, 1)}
		if delay == 0 {
			client.Close(&x, nil)
		}
		client.Send(&x, Request{Path: "/"}, response)
		time.Sleep(time.Duration(delay) * 10 * time.Microsecond)
		client.Close(&x, nil)
		require.ErrorIs(t, <-response.ended, net.ErrClosed)
	}
}

func TestHeaderValueCannotAddAHeader(t *testing.T) {
	require.Empty(t, AppendHeader(nil, "Tracestate", "a\r\nAuthorization: b"))
}

// parseInParts returns the response in input, and an error unless that is whole.
func parseInParts(input string, partBytes int) (response recorder, err error) {
	var parser responseParser
	for part := range slices.Chunk([]byte(input), partBytes) {
		if _, err := parser.parseInput(part, &response); err != nil || parser.state == stateEnded {
			return response, err
		}
	}
	return response, parser.parseEnd()
}

const chunkedHead = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"

var validResponses = []string{
	"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello",
	"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nhello, and more",
	"HTTP/1.0 200 OK\r\n\r\nhello",
	chunkedHead + "2;name=value\r\nhe\r\n03\r\nllo\r\n0\r\nTrailer: 1\r\n\r\n",
}

func TestResponsesAreParsedAtAnySplit(t *testing.T) {
	for _, input := range validResponses {
		for partBytes := 1; partBytes <= len(input); partBytes++ {
			response, err := parseInParts(input, partBytes)
			require.NoError(t, err, input)
			require.Equal(t, "hello", string(response.body), input)
		}
	}
	for _, input := range []string{
		"", "SSH-2.0\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhell", chunkedHead + "1\r\na\r\n",
		chunkedHead + "1\r\nab\r\n0\r\n\r\n", chunkedHead + "-1\r\n\r\n", chunkedHead + "ffffffffffffffff\r\n\r\n",
		"HTTP/1.1 200 OK\r\nLong: " + strings.Repeat("a", 2*maxHeadBytes) + "\r\n\r\n",
	} {
		_, err := parseInParts(input, 1000)
		require.Error(t, err, "%.100q", input)
	}
}

// FuzzResponseParser requires that the split changes nothing, and that a chunked body is that of net/http.
func FuzzResponseParser(f *testing.F) {
	for _, seed := range validResponses {
		f.Add(seed, uint8(3))
	}
	f.Fuzz(func(t *testing.T, input string, partBytes uint8) {
		whole, wholeErr := parseInParts(input, len(input)+1)
		split, splitErr := parseInParts(input, int(partBytes)+1)
		if len(input) < maxHeadBytes {
			require.Equal(t, wholeErr, splitErr)
			require.Equal(t, whole, split)
		}
		if wholeErr != nil || !strings.HasPrefix(input, chunkedHead) {
			return
		}
		response, err := http.ReadResponse(bufio.NewReader(strings.NewReader(input)), nil)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		if expected, err := io.ReadAll(response.Body); err == nil {
			require.Equal(t, string(expected), string(whole.body))
		}
	})
}

func TestCloseWriteEndsTheExchangeOnlyWithTheServer(t *testing.T) {
	for _, newServer := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		started, noticed, released := make(chan struct{}), make(chan struct{}), make(chan struct{})
		server := newServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			close(started)
			<-request.Context().Done()
			close(noticed)
			<-released
		}))
		t.Cleanup(server.Close)
		client := newClient(t, server.URL, server.Client().Transport.(*http.Transport).TLSClientConfig)
		var x Exchange
		response := &recorder{ended: make(chan error, 1)}
		client.Send(&x, Request{Path: "/"}, response)
		<-started
		client.CloseWrite(&x)
		<-noticed
		endCount := len(response.ended)
		close(released)
		require.Zero(t, endCount)
		require.ErrorIs(t, <-response.ended, net.ErrClosed)
		require.Nil(t, client.attachIdleConnection(new(Exchange)))
	}
}
