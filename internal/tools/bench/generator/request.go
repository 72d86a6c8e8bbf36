package generator

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// bytesPerToken is the simulator's ratio of prompt text to tokens.
const bytesPerToken = 4

var fillerText = strings.Repeat("tok ", 1024)

// encodeRequest returns an attempt's HTTP request in a buffer that the next call overwrites.
func (g *generator) encodeRequest(e *exchange) []byte {
	call, kind := e.call, e.attempt.Kind
	b := g.output[:0]
	switch kind {
	case history.KindSubmit, history.KindConflict:
		b = append(b, "POST /v1/chat/completions"...)
	case history.KindLookup, history.KindForeignLookup:
		b = appendUUID(append(b, "GET /v1/requests/"...), call.id)
	default:
		b = appendUUID(append(b, "DELETE /v1/requests/"...), call.id)
	}
	if kind == history.KindLookup {
		b = append(b, "?wait="...)
		b = append(b, g.lookupWait...)
	}
	b = append(b, " HTTP/1.1\r\nHost: "...)
	b = append(b, g.pools[e.attempt.Gateway].host...)
	b = append(b, "\r\nAuthorization: Bearer "...)
	b = append(b, g.config.APIKeys[call.Tenant]...)
	if kind != history.KindSubmit && kind != history.KindConflict {
		g.output = append(b, "\r\n\r\n"...)
		return g.output
	}
	b = appendUUID(append(b, "\r\nIdempotency-Key: "...), call.id)
	if call.Has(workload.Async | workload.Cancel) {
		b = append(b, "\r\nPrefer: respond-async"...)
	}
	if call.Has(workload.Probe) {
		b = append(b, "\r\nFloorguard-Class: assured"...)
	}
	g.body = g.appendBody(g.body[:0], call, kind == history.KindConflict)
	b = strconv.AppendInt(append(b, "\r\nContent-Type: application/json\r\nContent-Length: "...), int64(len(g.body)), 10)
	g.output = append(append(b, "\r\n\r\n"...), g.body...)
	return g.output
}

func (g *generator) appendBody(b []byte, call *call, changed bool) []byte {
	b = append(append(b, `{"model":`...), g.quotedModel...)
	b = g.config.Run.ID.AppendUser(append(b, `,"user":"`...), call.Key)
	b = strconv.AppendInt(append(b, `","max_tokens":`...), int64(call.OutputTokens), 10)
	if changed {
		b = append(b, `,"seed":1`...)
	}
	if call.Has(workload.Stream) {
		b = append(b, `,"stream":true,"stream_options":{"include_usage":true}`...)
	}
	if call.Has(workload.Probe) {
		b = append(b, `,"priority":-100,"service_tier":"priority"`...)
	}
	if call.Group.PaddingBytes > 0 {
		b = append(appendFiller(append(b, `,"metadata":{"padding":"`...), call.Group.PaddingBytes), `"}`...)
	}
	b = appendFiller(append(b, `,"messages":[{"role":"user","content":"`...), call.PromptTokens*bytesPerToken)
	return append(b, `"}]}`...)
}

func appendFiller(b []byte, count int) []byte {
	for ; count > 0; count -= len(fillerText) {
		b = append(b, fillerText[:min(count, len(fillerText))]...)
	}
	return b
}

// appendUUID is uuid.UUID.String without its allocation.
func appendUUID(b []byte, id uuid.UUID) []byte {
	b = hex.AppendEncode(b, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		b = hex.AppendEncode(append(b, '-'), group)
	}
	return b
}
