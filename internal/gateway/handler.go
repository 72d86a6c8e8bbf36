package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"
	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/urlquery"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

const (
	requestsPrefix = "/v1/requests/"
	modelsPrefix   = "/v1/models/"
	maxLookupWait  = time.Minute
	// cancelWait is how long DELETE waits for the ticket to close, unless ?wait is given.
	cancelWait = 5 * time.Second
	// maxQuotedRunes limits client text that an error message repeats.
	maxQuotedRunes = 100
)

// exchange is one HTTP request and its response.
type exchange struct {
	lifecycle.Request
	charge
	streamTail
	clientCheck
	// conn is nil once the response is complete or the client has left.
	conn httpserver.Exchange
	view *view
	// allow lists the methods of the path, for status 405.
	allow    string
	idBuffer [40]byte
	// retryCount is that of retryCountHeader, up to maxRetryDoublings.
	retryCount uint8
	// usageBounds is nil unless the request is GET /v1/usage with a range.
	usageBounds *audit.Query
	// headArrival is the monotonic time at which an inference request's head arrived, and headAge its wait for the read.
	headArrival, headAge time.Duration
	// large is nil for a small body.
	large *largeBody
}

// RefuseRequest implements httpserver.Handler.
func (g *gateway) RefuseRequest(conn httpserver.Exchange, err error) {
	(&exchange{conn: conn, charge: charge{gateway: g}}).refuse(newReadError(err, 0))
}

// ServeHead implements httpserver.Handler.
func (g *gateway) ServeHead(conn httpserver.Exchange) httpserver.BodyHandler {
	x := &exchange{conn: conn, charge: charge{gateway: g}, view: g.view.Load()}
	x.isMultiplexed = conn.GetConn().IsMultiplexed()
	if failure := x.route(); failure != nil {
		if x.account == nil {
			conn.SetAccount(nil)
		}
		x.refuse(failure)
	}
	if x.conn == nil {
		return nil
	}
	return x
}

// ServeBody implements httpserver.BodyHandler.
func (x *exchange) ServeBody() {
	var failure *apiError
	if x.isQuery {
		failure = x.submitQuery()
	} else {
		failure = x.submitInference()
	}
	if failure != nil {
		x.refuse(failure)
	}
}

// refuse answers at once, without the state machine.
func (x *exchange) refuse(failure *apiError) {
	x.release()
	conn := x.conn
	scratch := scratchPool.Get().(*responseScratch)
	x.writeError(scratch, failure)
	scratchPool.Put(scratch)
	conn.Flush()
}

// route serves the head of the request, and may answer it or return the error that does.
func (x *exchange) route() *apiError {
	header := x.conn.GetHeader()
	target := header.RequestURI()
	if !bytes.HasPrefix(target, []byte("/")) { // RFC 9112 requires a server to accept the absolute form.
		if absolute, err := url.ParseRequestURI(string(target)); err == nil {
			target = []byte(absolute.RequestURI())
		}
	}
	path, query, _ := bytes.Cut(target, []byte("?"))
	for endpoint := range protocol.APIs {
		if string(path) == protocol.APIs[endpoint].Path {
			x.Endpoint = protocol.Endpoint(endpoint)
			return x.serveMethod(header.IsPost(), "POST", (*exchange).serveInference)
		}
	}
	name, err := url.PathUnescape(string(path))
	isGet := header.IsGet() || header.IsHead()
	switch {
	case err != nil:
		return newInvalidRequest("", "the path has invalid percent-encoding")
	case name == "/v1/models":
		return x.serveMethod(isGet, "GET, HEAD", (*exchange).serveModels)
	case name == "/v1/contracts":
		return x.serveMethod(isGet, "GET, HEAD", (*exchange).serveContracts)
	case name == "/v1/usage":
		return x.serveMethod(isGet, "GET, HEAD", func(x *exchange) *apiError { return x.serveUsage(string(query)) })
	case strings.HasPrefix(name, modelsPrefix):
		return x.serveMethod(
			isGet,
			"GET, HEAD",
			func(x *exchange) *apiError { return x.serveModel(name[len(modelsPrefix):]) },
		)
	case strings.HasPrefix(name, requestsPrefix):
		return x.serveMethod(isGet || header.IsDelete(), "GET, HEAD, DELETE", func(x *exchange) *apiError {
			return x.serveLookup([]byte(name[len(requestsPrefix):]), string(query))
		})
	}
	return errPathNotFound
}

func (x *exchange) serveMethod(isAllowed bool, allow string, serve func(*exchange) *apiError) *apiError {
	if !isAllowed {
		x.allow = allow
		return &apiError{http.StatusMethodNotAllowed, "invalid_request", "", "this path accepts only " + allow}
	}
	secret := x.readAPIKey()
	key := x.view.catalog.Authenticate(secret)
	if key == nil {
		if suspended := x.view.catalog.FindSuspendedKey(secret); suspended != nil {
			return x.refuseSuspendedKey(suspended.Tenant)
		}
	}
	if key == nil || key.Tenant == 0 || x.view.catalog.GetTenant(key.Tenant).Deleted {
		return x.refuseUnknownName(errInvalidKey)
	}
	x.Attempt.Tenant = key.Tenant
	x.Attempt.Key = key.ID
	x.account = x.view.getAccount(key.Tenant)
	x.conn.SetAccount(&x.account.Account)
	return serve(x)
}

// readAPIKey returns the bearer token, or else the header in which Anthropic's clients send their key, on any path.
func (x *exchange) readAPIKey() []byte {
	header := x.conn.GetHeader()
	scheme, secret, _ := bytes.Cut(header.Peek(fasthttp.HeaderAuthorization), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		secret = header.Peek("X-Api-Key")
	}
	return bytes.TrimSpace(secret)
}

// refuseSuspendedKey counts an inference request as unconfirmed: its body is not read, and its key may have been
// revoked after the backup. tenant is 0 for an admin token.
func (x *exchange) refuseSuspendedKey(tenant protocol.TenantID) *apiError {
	if g := x.gateway; tenant != 0 && x.conn.GetHeader().IsPost() {
		shed := protocol.Shed{Tenant: tenant, Cause: protocol.CodeGuardUnavailable, MayBeDuplicate: true}
		g.machine.CountShed(g.lock(), shed)
		g.mutex.Unlock()
	}
	return errKeySuspended
}

// requireFreshCatalog returns failure, which was drawn from the catalog, unless the catalog is too old to justify it.
func (x *exchange) requireFreshCatalog(failure *apiError) *apiError {
	if !lifecycle.IsCatalogFresh(x.view.catalog, x.gateway.getClusterTime()) {
		return errUnavailable
	}
	return failure
}

// refuseUnknownName is requireFreshCatalog for a key or model that the catalog lacks. If the catalog is stale,
// an inference request may be in-floor for any contract.
func (x *exchange) refuseUnknownName(failure *apiError) *apiError {
	failure = x.requireFreshCatalog(failure)
	if g := x.gateway; failure == errUnavailable && x.conn.GetHeader().IsPost() {
		g.machine.RecordUncounted(g.lock())
		g.mutex.Unlock()
	}
	return failure
}

func newModelNotFound(name string) *apiError {
	return &apiError{http.StatusNotFound, "model_not_found", "model",
		fmt.Sprintf("the model %.*q does not exist; GET /v1/models lists the models", maxQuotedRunes, name)}
}

func (x *exchange) readRequestID() *apiError {
	const name = "Idempotency-Key"
	switch values := x.conn.GetHeader().PeekAll(name); {
	case len(values) > 1:
		return newInvalidRequest(name, "the Idempotency-Key header appears more than once")
	case len(values) == 1:
		requestID, err := appendIdempotencyKey(x.idBuffer[:0], values[0])
		if err != nil {
			return newInvalidRequest(name, "the Idempotency-Key %s", err)
		}
		x.setClientRequestID(requestID)
	case x.view.catalog.GetTenant(x.Attempt.Tenant).RequireIdempotencyKey:
		return newInvalidRequest(name, "this tenant requires an Idempotency-Key header on every request")
	default:
		x.Attempt.RequestID, x.Attempt.GeneratedID = appendGeneratedID(x.idBuffer[:0], x.gateway.getClusterTime()), true
	}
	return nil
}

func (x *exchange) setClientRequestID(requestID []byte) {
	x.Attempt.RequestID = requestID
	x.Attempt.OpaqueID = x.view.catalog.GetTenant(x.Attempt.Tenant).OpaqueIdempotencyKeys
}

// readBody charges the body to the in-floor lane if any contract of the tenant could cover it.
func (x *exchange) readBody() *apiError {
	contractBytes := int(x.account.contractBytes.Load())
	limit := min(max(x.gateway.config.MaxRequestBytes, contractBytes), maxBodyBytes)
	x.inFloor = contractBytes > 0 && x.conn.GetHeader().ContentLength() <= contractBytes
	body, err := x.conn.ReadBody(limit, x)
	if err == nil && !x.beginParsing(body) {
		body, err = body[:min(len(body), modelSearchBytes)], httpserver.ErrOverLimit
	}
	x.view = x.gateway.view.Load() // the read may have taken seconds
	if errors.Is(err, httpserver.ErrOverLimit) {
		return x.shedUnreadBody(body)
	} else if err != nil {
		return newReadError(err, limit)
	}
	x.Body = bytes.TrimPrefix(body, byteOrderMark)
	return nil
}

// guessModel returns the model of a request of which only bodyStart was read: the one that bodyStart names, or else
// that of the tenant's only contract. Otherwise it returns 0, which reports count against each of the tenant's
// contracts.
func (x *exchange) guessModel(bodyStart []byte) protocol.ModelID {
	current := x.view.catalog
	name := gjson.GetBytes(bodyStart, "model").Str
	if pool := current.ResolveModel(x.Attempt.Tenant, name, x.Attempt.RequestID).Pool; pool != 0 {
		return pool
	} else if x.account.FloorRPS.Load() == 0 {
		return 0
	}
	plan := current.Plans.FindPlan(x.gateway.getClusterTime().Window())
	if contracts := plan.FindContracts(x.Attempt.Tenant); len(contracts) == 1 {
		return contracts[0].Model
	}
	return 0
}

// shed returns the answer for a request whose lane is full, and counts it for the audit log.
func (x *exchange) shed() *apiError {
	failure, cause := errLaneFull, protocol.CodeGuardUnavailable
	if !x.inFloor {
		failure = x.requireFreshCatalog(errOverloaded)
		if failure == errOverloaded {
			cause = protocol.CodeOverloaded
		}
	}
	if g := x.gateway; x.Kind == lifecycle.KindExecute {
		g.machine.CountShed(g.lock(), protocol.Shed{
			Tenant:         x.Attempt.Tenant,
			Model:          x.Attempt.Model,
			Cause:          cause,
			IsOversized:    !x.inFloor && x.account.contractBytes.Load() > 0,
			MayBeDuplicate: !x.Attempt.GeneratedID,
		})
		g.mutex.Unlock()
	}
	return failure
}

func (x *exchange) serveInference() *apiError {
	header := x.conn.GetHeader()
	if failure := x.readRequestID(); failure != nil {
		return failure
	}
	if x.view.catalog.GetTenant(x.Attempt.Tenant).Suspended && x.Attempt.GeneratedID { // A key may have a result.
		return x.refuseUnknownName(errTenantSuspended)
	}
	if encoding := header.ContentEncoding(); len(encoding) > 0 && string(encoding) != "identity" {
		return newInvalidRequest("Content-Encoding", "compressed request bodies are not supported")
	}
	if count := header.Peek(retryCountHeader); len(count) == 1 {
		x.retryCount = min(count[0]-'0', maxRetryDoublings)
	} else if len(count) > 1 {
		x.retryCount = maxRetryDoublings
	}
	return x.screenHead()
}

// screenHead returns the refusal of a best-effort request for which the gateway has no headroom.
func (x *exchange) screenHead() *apiError {
	g := x.gateway
	bodyBytes := max(x.conn.GetHeader().ContentLength()-len(byteOrderMark), 0)
	head := lifecycle.Head{Age: x.conn.MeasureHeadAge(), BodyBytes: bodyBytes}
	x.HandshakeWait = x.conn.GetConn().MeasureHandshakeWait(head.Age)
	now := g.lock()
	defer g.mutex.Unlock()
	x.headArrival, x.headAge = now-head.Age, head.Age
	if !g.machine.ScreenHead(now, &x.Request, head) {
		return nil
	}
	x.Attempt.Model = x.identifyModel()
	g.machine.CountShedHead(&x.Request, head)
	return errOverloaded
}

// identifyModel returns the model of a request whose body is not read, or 0. Reports need it only with a contract.
func (x *exchange) identifyModel() protocol.ModelID {
	current := x.view.catalog
	if len(current.Models) == 1 {
		return current.Models[0].ID
	} else if x.account.contractBytes.Load() == 0 {
		return 0
	}
	bodyStart := x.conn.PeekBody()
	name := gjson.GetBytes(bodyStart[:min(len(bodyStart), modelSearchBytes)], "model").Str
	return current.ResolveModel(x.Attempt.Tenant, name, x.Attempt.RequestID).Pool
}

func (x *exchange) submitInference() *apiError {
	if failure := x.readBody(); failure != nil {
		x.endTurn()
		return failure
	}
	failure := x.parseBody()
	if failure = cmp.Or(failure, x.classifyLargeBody(failure == nil)); failure != nil {
		return failure
	}
	x.OverBudget = x.inFloor && !x.hasBestEffortRoom()
	x.submit()
	return nil
}

func (x *exchange) parseBody() *apiError {
	header := x.conn.GetHeader()
	summary, failure := summarizeBody(x.Body, x.Endpoint)
	x.Async = prefersAsync(header.PeekAll("Prefer"))
	switch {
	case failure != nil:
		return failure
	case summary.stream && x.Async:
		return newInvalidRequest("stream", "a stream cannot be combined with Prefer: respond-async")
	case summary.stream && !header.IsHTTP11():
		return newInvalidRequest(
			"stream",
			"a stream needs HTTP/1.1 or later: over HTTP/1.0 a truncated stream looks complete",
		)
	case x.ResolveModel(x.view.catalog, summary.model):
	case x.Attempt.GeneratedID || !lifecycle.IsCatalogFresh(x.view.catalog, x.gateway.getClusterTime()):
		return x.refuseUnknownName(newModelNotFound(summary.model))
	default: // The key may have a result from before the model's removal.
		x.Refusal, x.ModelName = lifecycle.EndModelNotFound, fmt.Sprintf("%.*s", maxQuotedRunes, summary.model)
	}
	x.Attempt.Stream = summary.stream
	x.Attempt.Size = summary.size
	x.Attempt.MaxInputTokens = summary.maxInputTokens
	x.Attempt.IsBatch = summary.isBatch
	x.setPrefixHashes(&summary)
	x.Attempt.BodyHash = xxh3.Hash(x.Body) + uint64(x.Endpoint)
	x.Trace = readTraceContext(header)
	return nil
}

// serveUsage refuses an unknown parameter, because the totals would pass for those that it selects.
func (x *exchange) serveUsage(query string) *apiError {
	parameters, err := urlquery.Parse(query, []string{"from", "to"})
	if err != nil {
		return newInvalidRequest("", "%s", err)
	} else if len(parameters) > 0 {
		bounds, failure := parseUsageBounds(parameters)
		if failure != nil {
			return failure
		}
		x.usageBounds = &bounds
	}
	x.Kind, x.isQuery = lifecycle.KindUsage, true
	return nil
}

func (x *exchange) serveLookup(requestID []byte, query string) *apiError {
	parameters, err := url.ParseQuery(query)
	if len(requestID) == 0 {
		requestID = []byte(parameters.Get("request_id"))
	}
	if err := validateRequestID(requestID); err != nil {
		return newInvalidRequest("request_id", "the request ID %s", err)
	}
	kind := lifecycle.KindLookup
	x.setClientRequestID(requestID)
	x.Async = x.conn.GetHeader().IsHead() // HEAD must not count as fetching the result.
	if x.conn.GetHeader().IsDelete() {
		kind, x.Wait = lifecycle.KindCancel, cancelWait
	}
	if err == nil && parameters.Has("wait") {
		x.Wait, err = time.ParseDuration(parameters.Get("wait"))
	}
	if err != nil || x.Wait < 0 || x.Wait > maxLookupWait {
		return newInvalidRequest("wait", "wait must be a duration such as 500ms or 5s, at most %s", maxLookupWait)
	}
	x.Kind, x.isQuery = kind, true
	return nil
}

func (x *exchange) submitQuery() *apiError {
	if _, err := x.conn.ReadBody(requestOverheadBytes, x); errors.Is(err, httpserver.ErrOverLimit) {
		return x.shed()
	} else if err != nil {
		return newReadError(err, requestOverheadBytes)
	} else if x.usageBounds != nil {
		return x.submitUsageRange()
	}
	x.submit()
	return nil
}

// submit passes the exchange to the state machine; from here on the mutex protects it.
func (x *exchange) submit() {
	x.Attachment, x.view = x, nil
	age, hasLeft := x.conn.MeasureInputAge()
	arrival := x.adjustArrival(x.gateway.readMonotonic() - age)
	x.HasLeft, x.SharesConnection = hasLeft, x.isMultiplexed
	x.sampleTiming()
	now := x.gateway.lock() // An eviction calls the listener from another goroutine, and must find the request submitted.
	x.InputAge = now - arrival
	x.conn.SetDisconnectListener(x)
	x.gateway.machine.Submit(now, &x.Request)
	x.gateway.unlock()
}

// HandleEviction implements httpserver.DisconnectListener.
func (x *exchange) HandleEviction() {
	g := x.gateway
	now := g.lock()
	if x.conn != nil {
		x.writeError(&g.scratch, errEvicted)
		x.releaseConnection()
		g.machine.Evict(now, &x.Request)
	}
	g.unlock()
}

// HandleDisconnect implements httpserver.DisconnectListener.
func (x *exchange) HandleDisconnect() {
	g := x.gateway
	now := g.lock()
	if x.conn != nil {
		if x.Attempt.Stream && x.Delivery.HasDeliveredContent && x.conn.IsMarkedOutputLost() {
			x.RetractContent()
		}
		x.conn = nil
		x.releaseConnection()
		g.metrics.disconnects.Inc()
		g.machine.Abandon(now, &x.Request)
	}
	g.unlock()
}
