package blackbox

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// request is one logical request. Every attempt at it has the same ID and body.
type request struct {
	tenant                     Tenant
	id                         string
	outputTokens, paddingBytes int
	stream, async, abandon     bool
	expectedCode               string
	serverFailure              string // how the model server fails the request; see completionRequest.Failure

	choiceCount, imageBytes, logprobBytes int
	omitsRole                             bool
	// prefill delays the first token. leaveAfter, unless 0, is when the client closes the connection.
	prefill, leaveAfter time.Duration
}

// client sends attempts and records each one.
type client struct {
	plan *Plan
	http *http.Client
	// http2 has one client for each tenant, so that tenants share no connection. It is empty without Plan.UsesHTTP2.
	http2     map[string]*http.Client
	attempts  *lineWriter
	openCount atomic.Int64 // attempts in progress
}

func newClient(plan *Plan, attempts *lineWriter) *client {
	// An outage opens thousands of connections. A smaller pool would close and reopen them, on the measured clock.
	transport := &http.Transport{MaxIdleConnsPerHost: 16384, IdleConnTimeout: 30 * time.Second}
	c := &client{
		plan:     plan,
		http:     &http.Client{Transport: transport, Timeout: 2 * requestTimeout},
		http2:    map[string]*http.Client{},
		attempts: attempts,
	}
	if !plan.UsesHTTP2 {
		return c
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	for _, tenant := range plan.Tenants {
		c.http2[tenant.Name] = &http.Client{Transport: &http.Transport{Protocols: &protocols}, Timeout: c.http.Timeout}
	}
	return c
}

// selectHTTPClient sends half of the attempts over HTTP/2. The gateway is part of the hash, so a retry can change its protocol.
func (c *client) selectHTTPClient(a *Attempt) *http.Client {
	if c.plan.UsesHTTP2 && sha256.Sum256([]byte(a.RequestID + a.Gateway))[0]%2 == 0 {
		a.HTTP2 = true
		return c.http2[a.Tenant]
	}
	return c.http
}

// postCompletion sends r to a gateway. The priority fields and the class header must grant nothing.
func (c *client) postCompletion(kind string, r request, gatewayIndex int) Attempt {
	content := `"é` + strings.Repeat("x", r.paddingBytes) + `"`
	if r.imageBytes > 0 {
		content = fmt.Sprintf(
			`[{"type":"text","text":%s},{"type":"image_url","image_url":{"url":"data:image/png;base64,%s"}}]`,
			content,
			strings.Repeat("A", r.imageBytes),
		)
	}
	body := fmt.Sprintf(
		`{"model":%q,"user":%q,"max_tokens":%d,"n":%d,"stream":%t,"prefill_ms":%d,"logprob_bytes":%d,"omits_role":%t,`+
			`"failure":%q,"priority":-9,"service_tier":"priority","messages":[{"role":"user","content":%s}]}`,
		r.tenant.Model,
		formatKey(r.tenant.Name, r.id),
		r.outputTokens,
		max(r.choiceCount, 1),
		r.stream,
		r.prefill.Milliseconds(),
		r.logprobBytes,
		r.omitsRole,
		r.serverFailure,
		content,
	)
	if r.expectedCode == "invalid_request" {
		body = body[:len(body)-1]
	}
	header := http.Header{"Idempotency-Key": {r.id}, "Content-Type": {"application/json"}, "Floorguard-Class": {"assured"}}
	if r.async {
		header.Set("Prefer", "respond-async")
	}
	return c.sendAttempt(kind, r, gatewayIndex, http.MethodPost, "/v1/chat/completions", header, body)
}

// queryRequest looks up (GET) or cancels (DELETE) r.
func (c *client) queryRequest(kind, method string, r request, gatewayIndex int, wait time.Duration) Attempt {
	r.stream, r.async = false, false
	path := "/v1/requests/" + url.PathEscape(r.id)
	if wait > 0 {
		path += "?wait=" + wait.String()
	}
	return c.sendAttempt(kind, r, gatewayIndex, method, path, http.Header{}, "")
}

func (c *client) sendAttempt(
	kind string,
	r request,
	gatewayIndex int,
	method, path string,
	header http.Header,
	body string,
) Attempt {
	c.openCount.Add(1)
	defer c.openCount.Add(-1)
	gatewayIndex %= len(c.plan.GatewayURLs)
	a := Attempt{
		Kind:         kind,
		Tenant:       r.tenant.Name,
		Model:        r.tenant.Model,
		RequestID:    r.id,
		Gateway:      fmt.Sprint("gateway-", gatewayIndex+1),
		Stream:       r.stream,
		Async:        r.async,
		OutputTokens: r.outputTokens,
		Prefill:      r.prefill,
		ExpectedCode: r.expectedCode,
		Sent:         time.Now(),
	}
	// net/http calls GotConn on this goroutine, before it writes the request.
	ctx := httptrace.WithClientTrace(
		context.Background(),
		&httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			a.ConnectTime, a.IdleTime = time.Since(a.Sent), info.IdleTime
		}},
	)
	if r.leaveAfter > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.leaveAfter)
		defer cancel()
	}
	httpRequest, err := http.NewRequestWithContext(
		ctx,
		method,
		c.plan.GatewayURLs[gatewayIndex]+path,
		strings.NewReader(body),
	)
	if err == nil {
		header.Set("Authorization", "Bearer "+r.tenant.APIKey)
		// Without GetBody, net/http cannot resend a POST that has an Idempotency-Key behind the record's back.
		httpRequest.Header, httpRequest.GetBody = header, nil
		err = c.readResponse(httpRequest, &a, r.abandon)
	}
	if err != nil && ctx.Err() != nil {
		a.Abandoned = true
	} else if err != nil {
		a.TransportError, a.TimedOut = err.Error(), os.IsTimeout(err)
	}
	a.Finished = time.Now()
	c.attempts.writeLine(a)
	return a
}

// responseBody is the union of a completion, a stream event, an error and a status object.
type responseBody struct {
	ID, Ticket, State string
	Billed            bool
	Error             *struct{ Code string }
	ResponseError     *struct{ Code string } `json:"response_error"`
	Choices           []choice
	Response          *responseBody
}

func (a *Attempt) addContent(body *responseBody, digest outputDigest) {
	if body.Error != nil {
		a.Code = body.Error.Code
	}
	if body.ResponseError != nil {
		a.ResponseError = body.ResponseError.Code
	}
	for _, received := range body.Choices {
		a.ExecutionID = body.ID
		if received.Index == 0 {
			a.Content += received.getContent()
		}
		digest.addOutput(received.Index, received.getContent(), received.getLogprobs())
		a.OutputBytes += len(received.getContent()) + len(received.getLogprobs())
	}
	a.OutputDigest = digest.getSum()
}

func (c *client) readResponse(httpRequest *http.Request, a *Attempt, abandon bool) error {
	response, err := c.selectHTTPClient(a).Do(httpRequest)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	header := response.Header
	a.Status, a.Ticket, a.Refusal, a.Class = response.StatusCode, header.Get(
		"Floorguard-Ticket",
	), header.Get(
		"Floorguard-Refusal",
	), header.Get(
		"Floorguard-Class",
	)
	a.Replayed, a.ShouldRetry = header.Get("Idempotent-Replayed") == "true", header.Get("X-Should-Retry") == "true"
	a.Window, _ = strconv.ParseInt(header.Get("Floorguard-Window"), 10, 64)            // 0 if absent
	_, _ = fmt.Sscanf(header.Get("Server-Timing"), "admission;dur=%f", &a.AdmissionMs) // 0 if absent
	if a.Stream && a.Status == http.StatusOK {
		return readStream(response.Body, a, abandon)
	}
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	var body responseBody
	if err := json.Unmarshal(data, &body); err != nil {
		return err
	}
	a.addContent(&body, outputDigest{})
	switch {
	case body.State != "":
		a.State = body.State
		a.Billed = body.Billed
		a.Ticket = body.Ticket
		if body.Response != nil {
			a.addContent(body.Response, outputDigest{})
		}
	case a.Status == http.StatusOK || isMissingResult(a.Code):
		a.State = "completed"
	default:
		a.setFailed()
	}
	return nil
}

// isMissingResult reports whether an error code says that a ticket completed, but its result is gone.
func isMissingResult(code string) bool { return code == "result_expired" || code == "result_lost" }

// setFailed records a failed outcome, unless the error says nothing about a ticket's outcome.
func (a *Attempt) setFailed() {
	if a.Ticket != "" &&
		!slices.Contains([]string{"guard_unavailable", "result_unavailable", "request_id_conflict"}, a.Code) {
		a.State = "failed"
	}
}

func readStream(reader io.Reader, a *Attempt, abandon bool) error {
	scanner, digest := bufio.NewScanner(reader), outputDigest{}
	for scanner.Scan() {
		data, isData := strings.CutPrefix(scanner.Text(), "data: ")
		if !isData {
			continue
		}
		if data == "[DONE]" {
			a.State = "completed"
			continue
		}
		var body responseBody
		if err := json.Unmarshal([]byte(data), &body); err != nil {
			return err
		}
		a.addContent(&body, digest)
		if body.Error != nil {
			a.setFailed()
			if isMissingResult(a.Code) {
				a.State = "completed"
			}
		} else if a.FirstToken.IsZero() && a.OutputBytes > 0 {
			a.FirstToken, a.Abandoned = time.Now(), abandon
			if abandon {
				return nil
			}
		}
	}
	return scanner.Err()
}
