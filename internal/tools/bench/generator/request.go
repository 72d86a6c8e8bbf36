package generator

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// bytesPerToken is the ratio of a body's bytes to its prompt tokens. The JSON around the prompt counts too, as a
// chat template does on a real server.
const bytesPerToken = 4

// A gateway counts a token for each word of a prompt.
const fillerWord = "a "

var (
	fillerWords   = strings.Repeat(fillerWord, 2048)
	fillerPadding = strings.Repeat(" ", 4096)
)

// encodeRequest returns an attempt's HTTP request in a buffer that the next call overwrites.
func (g *generator) encodeRequest(e *exchange) []byte {
	call, kind := e.call, e.attempt.Kind
	b := g.output[:0]
	switch kind {
	case history.KindSubmit, history.KindConflict:
		b = append(b, "POST /v1/chat/completions"...)
	case history.KindLookup, history.KindCrossTenantLookup:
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
	if !call.Has(workload.Keyless) {
		b = appendUUID(append(b, "\r\nIdempotency-Key: "...), call.id)
	}
	if call.Has(workload.Async | workload.Cancel) {
		b = append(b, "\r\nPrefer: respond-async"...)
	}
	if call.Has(workload.CrossTenant) {
		b = append(b, "\r\nFloorguard-Class: assured"...)
	}
	g.body = g.appendBody(g.body[:0], call, kind == history.KindConflict)
	b = strconv.AppendInt(append(b, "\r\nContent-Type: application/json\r\nContent-Length: "...), int64(len(g.body)), 10)
	g.output = append(append(b, "\r\n\r\n"...), g.body...)
	return g.output
}

func (g *generator) appendBody(b []byte, call *call, changed bool) []byte {
	b = append(append(b, `{"model":`...), g.quotedModels[call.Tenant]...)
	b = g.config.Run.ID.AppendUser(append(b, `,"user":"`...), call.Key)
	maxTokens := call.OutputTokens
	if g.isBatching {
		maxTokens = call.Group.OutputTokens.Max // As with a real model, only the server learns the output's length.
	}
	b = strconv.AppendInt(append(b, `","max_tokens":`...), int64(maxTokens), 10)
	if changed {
		b = append(b, `,"seed":1`...)
	}
	if call.Has(workload.Stream) {
		b = append(b, `,"stream":true,"stream_options":{"include_usage":true}`...)
	}
	if call.Has(workload.CrossTenant) {
		b = append(b, `,"priority":-100,"service_tier":"priority"`...)
	}
	outsideBytes := call.Group.PaddingBytes / 2 // The words of the padding need the other half.
	if g.isBatching {
		b = strconv.AppendInt(append(b, `,"metadata":{"output_tokens":"`...), int64(call.OutputTokens), 10)
		b = append(appendFiller(append(b, `","padding":"`...), fillerPadding, outsideBytes), `"}`...)
	} else if call.Group.PaddingBytes > 0 {
		b = append(appendFiller(append(b, `,"metadata":{"padding":"`...), fillerPadding, outsideBytes), `"}`...)
	}
	const bodyEnd = `"}]}`
	b = append(b, `,"messages":[{"role":"user","content":"`...)
	if call.Prefix.BlockTokens > 0 || g.isBatching {
		b = appendPrompt(b, &call.Request, g.config.Run.ID)
		return append(appendFiller(b, fillerPadding, call.Group.PaddingBytes-outsideBytes), bodyEnd...)
	}
	contentBytes := call.PromptTokens*bytesPerToken + call.Group.PaddingBytes - outsideBytes
	wordBytes := (len(b) + contentBytes + len(bodyEnd)) / bytesPerToken * len(fillerWord)
	b = appendFiller(b, fillerWords, wordBytes)
	b = appendFiller(b, fillerPadding, contentBytes-wordBytes)
	return append(b, bodyEnd...)
}

func appendFiller(b []byte, filler string, byteCount int) []byte {
	for ; byteCount > 0; byteCount -= len(filler) {
		b = append(b, filler[:min(byteCount, len(filler))]...)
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
