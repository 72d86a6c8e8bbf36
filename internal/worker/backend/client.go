package backend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// idleConnectionTimeout is well below a server's keep-alive timeout (5 s in vLLM). A request is
	// never resent, so it must not be written to a connection that the server is closing.
	idleConnectionTimeout = time.Second
	// connectTimeoutFactor times ProbeTimeout bounds the TCP and the TLS handshake each.
	connectTimeoutFactor = 2
)

// errNotSent marks an error before which no byte of the request was written.
var errNotSent = errors.New("cannot connect")

// client sends each request at most once. It pools connections itself, because http.Transport reuses
// one after an error response, and uvicorn closes such a connection without announcing it.
type client struct {
	transport                *http.Transport
	rootURL, scheme, address string
	workerName, apiKey       string

	mutex sync.Mutex
	idle  []idleConnection // oldest first
}

type idleConnection struct {
	*http.ClientConn
	since time.Time
}

// message is a POST request, or a GET request if body is nil.
type message struct {
	path   string
	body   []byte
	header http.Header // may be nil
	// isStream closes the connection afterwards, which llama.cpp does without announcing it.
	isStream bool
}

// newClient requires a valid config. The client follows no redirect and ignores proxy variables.
func newClient(config *Config, workerName string) *client {
	connectTimeout := connectTimeoutFactor * config.ProbeTimeout
	transport := &http.Transport{
		Protocols:           new(http.Protocols),
		DisableCompression:  true,
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSHandshakeTimeout: connectTimeout,
	}
	transport.Protocols.SetHTTP1(true)
	root, _ := url.Parse(config.URL)
	return &client{
		transport:  transport,
		rootURL:    config.getRootURL(),
		scheme:     root.Scheme,
		address:    net.JoinHostPort(root.Hostname(), cmp.Or(root.Port(), defaultPorts[root.Scheme])),
		workerName: workerName,
		apiKey:     config.APIKey,
	}
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// exchangeMessage sends m, and returns the error of the transport or of readResponse.
func (c *client) exchangeMessage(ctx context.Context, m message, readResponse func(*http.Response) error) error {
	method, body := http.MethodGet, io.Reader(nil)
	if m.body != nil {
		method, body = http.MethodPost, bytes.NewReader(m.body)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.rootURL+m.path, body)
	if err != nil {
		return err
	}
	if m.header != nil {
		request.Header = m.header
	}
	if m.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set("Floorguard-Worker", c.workerName)
	if c.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+c.apiKey)
	}
	request.Close = m.isStream

	connection, err := c.acquireConnection(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}
	response, err := connection.RoundTrip(request)
	if err != nil {
		_ = connection.Close()
		return err
	}
	err = readResponse(response)
	_ = response.Body.Close()
	if err != nil || response.StatusCode != http.StatusOK || response.Close || m.isStream {
		_ = connection.Close()
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = append(c.idle, idleConnection{connection, time.Now()})
	return nil
}

func (c *client) acquireConnection(ctx context.Context) (*http.ClientConn, error) {
	c.closeIdleConnections(idleConnectionTimeout)
	for connection := c.popIdleConnection(); connection != nil; connection = c.popIdleConnection() {
		// Reserve fails if the server has closed the connection.
		if connection.Reserve() == nil {
			return connection, nil
		}
		_ = connection.Close()
	}
	return c.transport.NewClientConn(ctx, c.scheme, c.address)
}

func (c *client) popIdleConnection() *http.ClientConn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) == 0 {
		return nil
	}
	connection := c.idle[len(c.idle)-1].ClientConn
	c.idle = c.idle[:len(c.idle)-1]
	return connection
}

func (c *client) closeIdleConnections(minIdleTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	closedCount := 0
	for closedCount < len(c.idle) && time.Since(c.idle[closedCount].since) >= minIdleTime {
		_ = c.idle[closedCount].Close()
		closedCount++
	}
	c.idle = slices.Delete(c.idle, 0, closedCount)
}

// maxReplyBytes bounds the response to one of the agent's own requests; /metrics is the largest.
const maxReplyBytes = 8 << 20

// reply is the response to one of the agent's own requests.
type reply struct {
	status int
	body   []byte
}

func (c *client) fetchReply(ctx context.Context, m message, timeout time.Duration) (result reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = c.exchangeMessage(ctx, m, func(response *http.Response) (err error) {
		result.status = response.StatusCode
		result.body, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
		return err
	})
	if err != nil {
		return reply{}, fmt.Errorf("%s: %w", m.path, err)
	}
	return result, nil
}
