package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
)

const (
	// connectTimeout bounds the TCP and the TLS handshake each, so that a paused guard is skipped quickly.
	connectTimeout   = time.Second
	idleTimeout      = 30 * time.Second
	maxResponseBytes = 256 << 20
	forwardedHeader  = "Floorguard-Forwarded"
)

// apiCall is one request to the API.
type apiCall struct {
	method, path string
	// body is encoded as JSON. A successful response is decoded into result. Either may be nil.
	body, result any
	fencingToken uint64 // 0 for none
	// isDryRun marks a POST request that changes nothing, and so takes no fencing token.
	isDryRun bool
}

// caller sends single requests to guards, for the client and for a guard that asks its peers.
type caller struct {
	httpClient *http.Client
	// forwarded marks each request as coming from a guard, so that it is not forwarded again.
	forwarded bool
}

func newCaller(dialTLS func(context.Context, string, string) (net.Conn, error), forwarded bool) caller {
	return caller{forwarded: forwarded, httpClient: &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialTLSContext:  dialTLS,
			IdleConnTimeout: idleTimeout,
		},
	}}
}

// send returns an *Error if the guard answered with one, and any other error if it did not answer.
func (c caller) send(ctx context.Context, baseURL, token string, call apiCall) error {
	var body []byte
	if call.body != nil {
		var err error
		if body, err = json.Marshal(call.body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, call.method, baseURL+call.path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	if call.fencingToken != 0 {
		request.Header.Set(fencingTokenHeader, strconv.FormatUint(call.fencingToken, 10))
	}
	if c.forwarded {
		request.Header.Set(forwardedHeader, "true")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)); err != nil {
		return fmt.Errorf("read the response of %s: %w", baseURL, err)
	}
	if response.StatusCode != http.StatusOK {
		failure := &Error{StatusCode: response.StatusCode, Message: baseURL + call.path + ": " + response.Status}
		_ = json.Unmarshal(body, &errorBody{failure}) // Any other body keeps the default message.
		return failure
	}
	if call.result == nil {
		return nil
	}
	return json.Unmarshal(body, call.result)
}
