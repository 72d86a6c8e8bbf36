package gateway

import (
	"bytes"
	"regexp"

	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxTraceHeaderBytes is the length of tracestate that W3C Trace Context asks a proxy to propagate.
const maxTraceHeaderBytes = 512

var (
	// A later version may append fields to traceparent.
	traceParentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-[!-~]*)?$`)
	traceStatePattern  = regexp.MustCompile(`^[\t -~]*$`)
)

// readTraceContext returns the request's trace headers.
// It drops a malformed or oversized one, as W3C Trace Context asks.
func readTraceContext(header *fasthttp.RequestHeader) (trace protocol.TraceContext) {
	parent := header.Peek("Traceparent")
	if len(parent) == 0 || len(parent) > maxTraceHeaderBytes || !traceParentPattern.Match(parent) {
		return trace
	}
	trace.Parent = string(parent)
	state := bytes.Join(header.PeekAll("Tracestate"), []byte(","))
	if len(state) <= maxTraceHeaderBytes && traceStatePattern.Match(state) {
		trace.State = string(state)
	}
	return trace
}
