package simulator

import (
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

// parseTranslatedRequest is parseRequest for an API that is served as a chat.
func (e *execution) parseTranslatedRequest(now protocol.Time, body []byte) (fields bodyFields) {
	body, translator, err := translation.TranslateRequest(e.job.TenantEndpoint, body, nil)
	e.request, fields = parseRequest(e.job, body)
	if err != nil {
		e.invalid = err.Error()
		return fields
	}
	translator.ID, translator.CreatedAt = string(e.id), int64(now.Window())
	e.translator, e.stopsEarly = translator, !fields.hasMaxTokens
	return fields
}

// parseChoice returns the chat's choice with the tokens in [from, to). Without tool calls, it always translates.
func (e *execution) parseChoice(from, to int) gjson.Result {
	return gjson.ParseBytes(e.appendChoice(nil, 0, from, to))
}

// appendTranslatedEvents is appendEvents with a translator.
func (e *execution) appendTranslatedEvents(buffer []byte, from int) []byte {
	e.translator.Tokens = e.getTokens()
	for token := from; token < e.generated; token++ {
		buffer, _ = e.translator.AppendEvents(buffer, e.parseChoice(token, token+1))
	}
	if e.generated == e.outputTokens && from < e.generated {
		buffer, _ = e.translator.AppendStreamEnd(buffer)
	}
	return buffer
}

// appendTranslatedBody is appendBody with a translator.
func (e *execution) appendTranslatedBody(buffer []byte) []byte {
	e.translator.Tokens = e.getTokens()
	buffer, _ = e.translator.AppendResponse(buffer, e.parseChoice(0, e.outputTokens))
	return buffer
}
