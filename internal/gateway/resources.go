package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

type listObject[T any] struct {
	Object string `json:"object"`
	Data   []T    `json:"data"`
}

// usageTotals are negative if a range has a credit but not its bill.
type usageTotals struct {
	Requests          int64 `json:"billed_requests"`
	PromptTokens      int64 `json:"prompt_tokens"`
	CompletionTokens  int64 `json:"completion_tokens"`
	EstimatedRequests int64 `json:"estimated_requests"`
	CreditedRequests  int64 `json:"credited_requests"`
	CachedTokens      int64 `json:"cached_tokens"`
}

// add reads each field of usage as two's complement.
func (t *usageTotals) add(usage protocol.Usage) {
	t.Requests += int64(usage.Requests)
	t.PromptTokens += int64(usage.PromptTokens)
	t.CompletionTokens += int64(usage.CompletionTokens)
	t.EstimatedRequests += int64(usage.EstimatedRequests)
	t.CreditedRequests += int64(usage.CreditedRequests)
	t.CachedTokens += int64(usage.CachedTokens)
}

type usageRow struct {
	Model string `json:"model"`
	Class string `json:"class"`
	usageTotals
}

type tokenUsage struct {
	PromptTokens     uint32 `json:"prompt_tokens"`
	CompletionTokens uint32 `json:"completion_tokens"`
	TotalTokens      uint64 `json:"total_tokens"`
	Estimated        bool   `json:"estimated,omitempty"`
}

type statusObject struct {
	RequestID string          `json:"request_id"`
	Ticket    string          `json:"ticket"`
	Class     string          `json:"class"`
	Window    protocol.Window `json:"window"`
	State     string          `json:"state"`
	Billed    bool            `json:"billed"`
	Usage     *tokenUsage     `json:"usage"`
	// failure is nil unless State is "failed".
	failure *apiError
	// backendError is the model server's own error object, while the worker has it.
	backendError json.RawMessage
	// responseError says why a completed request has no response.
	responseError *apiError
}

// encode cannot fail: the exported fields have only strings, integers and booleans.
func (s statusObject) encode() []byte {
	encoded, _ := json.Marshal(s)
	encoded = append(encoded[:len(encoded)-1], `,"error":`...)
	if s.failure != nil {
		encoded = s.failure.appendObject(encoded)
	} else {
		encoded = append(encoded, "null"...)
	}
	if s.backendError != nil {
		encoded = append(append(encoded, `,"backend_error":`...), s.backendError...)
	}
	if s.responseError != nil {
		encoded = s.responseError.appendObject(append(encoded, `,"response_error":`...))
	}
	return append(encoded, '}')
}

// encodeJSON returns the body of a response, or its error.
func encodeJSON(value any) ([]byte, *apiError) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, &apiError{http.StatusInternalServerError, "internal_error", "", "encode the response: " + err.Error()}
	}
	return encoded, nil
}

// serveFromCatalog answers on the connection's goroutine with a body that was read from the catalog.
func (x *exchange) serveFromCatalog(body []byte) *apiError {
	if failure := x.requireFreshCatalog(nil); failure != nil {
		return failure
	}
	conn := x.conn
	x.writeSuccess(new(responseScratch), body)
	conn.Flush()
	return nil
}

func appendModelObject(buffer []byte, name string) []byte {
	buffer = gjson.AppendJSONString(append(buffer, `{"id":`...), name)
	return append(buffer, `,"object":"model","created":0,"owned_by":"floorguard"}`...)
}

func (x *exchange) serveModels() *apiError {
	return x.serveFromCatalog(x.view.lists.getModelList(x.view.catalog).getBody(x.Attempt.Tenant))
}

func (x *exchange) serveModel(name string) *apiError {
	if x.view.catalog.ResolveModel(x.Attempt.Tenant, name, nil).Pool == 0 {
		return x.refuseUnknownName(newModelNotFound(name))
	}
	return x.serveFromCatalog(appendModelObject(nil, name))
}

// renderUsage takes a nil period for the totals of all time.
func (x *exchange) renderUsage(sums []protocol.UsageRow, period *usagePeriod) ([]byte, *apiError) {
	state, rows := x.gateway.view.Load().catalog, []usageRow{}
	var totals usageTotals
	indexes := map[usageRow]int{}
	for _, row := range sums {
		if row.Usage == (protocol.Usage{}) {
			continue
		}
		totals.add(row.Usage)
		key := usageRow{Model: state.GetModelName(row.Model), Class: row.Class.String()}
		if _, exists := indexes[key]; !exists { // An adapter gets a new ID when its definition changes.
			indexes[key], rows = len(rows), append(rows, key)
		}
		rows[indexes[key]].add(row.Usage)
	}
	return encodeJSON(struct {
		Name string `json:"name"`
		*usagePeriod
		usageTotals
		Rows []usageRow `json:"rows"`
	}{state.GetTenant(x.Attempt.Tenant).Name, period, totals, rows})
}

// writeResult writes body, unless there is a failure.
func (x *exchange) writeResult(body []byte, failure *apiError) {
	if failure != nil {
		x.writeError(&x.gateway.scratch, failure)
	} else {
		x.writeSuccess(&x.gateway.scratch, body)
	}
}

func (x *exchange) newStatusObject() statusObject {
	outcome := &x.Status.Outcome
	status := statusObject{
		RequestID: string(x.Attempt.RequestID),
		Ticket:    string(x.Status.Decision.AppendText(nil, x.Shard)),
		Class:     x.Status.Class.String(),
		Window:    x.Status.Window,
		Billed:    outcome.Billed && !x.Status.IsCredited,
	}
	switch {
	case x.Status.State == protocol.StateQueued:
		status.State = "queued"
	case x.Status.State != protocol.StateClosed:
		status.State = "running"
	case outcome.Cause == protocol.CodeNone:
		status.State = "completed"
	default:
		status.State, status.failure = "failed", x.gateway.newOutcomeError(&x.Status)
	}
	if status.Billed {
		status.Usage = &tokenUsage{
			outcome.PromptTokens,
			outcome.CompletionTokens,
			uint64(outcome.PromptTokens) + uint64(outcome.CompletionTokens),
			outcome.Estimated,
		}
	}
	return status
}

func (x *exchange) renderStatus() []byte {
	status := x.newStatusObject()
	if x.Status.Outcome.BackendStatus != 0 {
		status.backendError = findErrorObject(x.Delivery.Response)
	} else if len(x.Delivery.Response) > 0 && status.State == "completed" {
		return append(append(openResponseField(status.encode()), x.Delivery.Response...), '}')
	}
	needsResponse := status.State == "completed" && !x.Status.Stream && !x.Async
	if failure := x.findOutputFailure(); failure != nil && (needsResponse || x.Status.IsCredited) {
		status.responseError = failure
	}
	return status.encode()
}

// findErrorObject returns the object "error" of body, or nil. A worker truncates a body that exceeds one block.
func findErrorObject(body []byte) json.RawMessage {
	if found := gjson.GetBytes(body, "error"); found.IsObject() && json.Valid(body) {
		return json.RawMessage(found.Raw)
	}
	return nil
}

// openResponseField replaces the end of an encoded status object with the name of its last field.
// The response is spliced in after it, so that it is neither parsed nor held whole.
func openResponseField(status []byte) []byte {
	return append(status[:len(status)-1], `,"response":`...)
}
