package backend

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
)

const (
	// connectTimeoutFactor times ProbeTimeout bounds the TCP and TLS handshakes.
	connectTimeoutFactor = 2
	// maxReplyBytes bounds the response to one of the agent's own requests; /metrics is the largest.
	maxReplyBytes = 8 << 20
)

// ollamaStreamEnd is written just before a stream of Ollama is closed.
//
// When Ollama's HTTP server reads the end of the connection, its handler returns. The goroutine that generates may by
// then be sending the next token on an unbuffered channel, where it blocks for good and keeps its slot. After an empty
// line, which HTTP allows between requests, the server reads no further. It learns of the close from a failed write
// instead, which cancels that goroutine while the handler still receives.
var ollamaStreamEnd = []byte("\r\n")

// client is the HTTP client, with blocking calls for the agent's own requests.
type client struct{ *httpclient.Client }

// message is a POST request, or a GET request if body is nil.
type message struct {
	path         string
	header, body []byte
	isStream     bool
	// closesConnection keeps the connection from being used again.
	closesConnection bool
	// needsNewConnection keeps the request from using an idle connection.
	needsNewConnection bool
	// lastBytes are written if the request is closed before its end.
	lastBytes []byte
	// halfCloseTimeout, unless 0, makes a cancelled exchangeMessage half-close, and wait that long for the server.
	halfCloseTimeout time.Duration
	// stopped, unless nil, ends that wait when it is closed.
	stopped <-chan struct{}
}

// newClient requires a valid config.
func newClient(config *Config, workerName string, loop *eventloop.Loop) client {
	root, _ := url.Parse(config.getRootURL())
	header := httpclient.AppendHeader(nil, "Floorguard-Worker", workerName)
	header = httpclient.AppendHeader(header, "User-Agent", "floorguard")
	if config.APIKey != "" {
		header = httpclient.AppendHeader(header, "Authorization", "Bearer "+config.APIKey)
	}
	return client{httpclient.New(httpclient.Config{
		Root: root, Header: header, ConnectTimeout: connectTimeoutFactor * config.ProbeTimeout,
	}, loop)}
}

func (c client) sendMessage(x *httpclient.Exchange, m *message, handler httpclient.Handler) {
	request := httpclient.Request{Path: m.path, Header: m.header, Body: m.body, ClosesConnection: m.closesConnection,
		NeedsNewConnection: m.needsNewConnection}
	c.Send(x, request, handler)
}

// waitingHandler is the httpclient.Handler of a blocking call.
type waitingHandler struct {
	head       httpclient.Head
	handleBody func([]byte) error
	ended      chan error
}

func (h *waitingHandler) HandleHead(head httpclient.Head) error {
	h.head = head
	return nil
}

func (h *waitingHandler) HandleBody(data []byte) error { return h.handleBody(data) }
func (h *waitingHandler) HandleEnd(err error)          { h.ended <- err }

// exchangeMessage sends m and waits for the end of its response or of ctx. handleBody must not block.
func (c client) exchangeMessage(
	ctx context.Context,
	m message,
	handleBody func([]byte) error,
) (head httpclient.Head, err error) {
	var x httpclient.Exchange
	handler := &waitingHandler{handleBody: handleBody, ended: make(chan error, 1)}
	c.sendMessage(&x, &m, handler)
	select {
	case err = <-handler.ended:
	case <-ctx.Done():
		if m.halfCloseTimeout > 0 {
			c.CloseWrite(&x)
			select {
			case err = <-handler.ended:
				return handler.head, cmp.Or(ctx.Err(), err)
			case <-time.After(m.halfCloseTimeout):
			case <-m.stopped:
			}
		}
		c.Close(&x, m.lastBytes)
		err = cmp.Or(ctx.Err(), <-handler.ended)
	}
	return handler.head, err
}

// reply is the response to one of the agent's own requests.
type reply struct {
	status int
	body   []byte
}

func (c client) fetchReply(ctx context.Context, m message, timeout time.Duration) (result reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	head, err := c.exchangeMessage(ctx, m, func(data []byte) error {
		result.body = appendLimited(result.body, data, maxReplyBytes)
		return nil
	})
	if err != nil {
		return reply{}, fmt.Errorf("%s: %w", m.path, err)
	}
	result.status = head.Status
	return result, nil
}

// appendLimited drops the part of data that would make buffer longer than maxBytes.
func appendLimited(buffer, data []byte, maxBytes int) []byte {
	return append(buffer, data[:min(len(data), maxBytes-len(buffer))]...)
}
