package simulator

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// tokenText is the text of every generated token.
const tokenText = "tok "

func appendNumber(buffer []byte, prefix string, value int) []byte {
	return strconv.AppendInt(append(buffer, prefix...), int64(value), 10)
}

func (e *execution) isChat() bool { return e.job.Endpoint == protocol.EndpointChatCompletions }

func (e *execution) appendModel(buffer []byte) []byte {
	if name := e.job.Model.Requested; name != "" {
		return jsonencode.AppendString(buffer, name)
	}
	return append(buffer, e.device.modelJSON...)
}

// appendHeader opens a response or stream event, up to the inside of "choices".
func (e *execution) appendHeader(buffer []byte) []byte {
	buffer = append(append(buffer, `{"id":"`...), e.id...)
	switch {
	case !e.isChat():
		buffer = append(buffer, `","object":"text_completion"`...)
	case e.job.Stream:
		buffer = append(buffer, `","object":"chat.completion.chunk"`...)
	default:
		buffer = append(buffer, `","object":"chat.completion"`...)
	}
	buffer = appendNumber(buffer, `,"created":`, int(e.start.Window()))
	buffer = e.appendModel(append(buffer, `,"model":`...))
	return append(buffer, `,"choices":[`...)
}

// appendUsage closes what appendHeader opened.
func (e *execution) appendUsage(buffer []byte) []byte {
	tokens := e.getTokens()
	buffer = appendNumber(buffer, `],"usage":{"prompt_tokens":`, int(tokens.Prompt))
	if e.job.Endpoint != protocol.EndpointEmbeddings {
		buffer = appendNumber(buffer, `,"completion_tokens":`, int(tokens.Completion))
	}
	if e.batch != nil {
		buffer = appendNumber(buffer, `,"prompt_tokens_details":{"cached_tokens":`, int(tokens.Cached))
		buffer = append(buffer, '}')
	}
	return append(appendNumber(buffer, `,"total_tokens":`, int(tokens.Prompt)+int(tokens.Completion)), "}}"...)
}

// appendChoice appends a choice with the tokens in [from, to).
func (e *execution) appendChoice(buffer []byte, index, from, to int) []byte {
	buffer = appendNumber(buffer, `{"index":`, index)
	switch {
	case !e.isChat():
		buffer = append(buffer, `,"text":"`...)
	case !e.job.Stream:
		buffer = append(buffer, `,"message":{"role":"assistant","content":"`...)
	case from == 0:
		buffer = append(buffer, `,"delta":{"role":"assistant","content":"`...)
	default:
		buffer = append(buffer, `,"delta":{"content":"`...)
	}
	for range to - from {
		buffer = append(buffer, tokenText...)
	}
	buffer = append(buffer, '"')
	if e.isChat() {
		buffer = append(buffer, '}')
	}
	if to == e.outputTokens && e.stopsEarly {
		return append(buffer, `,"logprobs":null,"finish_reason":"stop"}`...)
	} else if to == e.outputTokens {
		return append(buffer, `,"logprobs":null,"finish_reason":"length"}`...)
	}
	return append(buffer, `,"finish_reason":null}`...)
}

// appendEvents appends one event for each token in [from, e.generated) of each
// choice and, at the end, the usage event if the request asked for it.
func (e *execution) appendEvents(buffer []byte, from int) []byte {
	if e.translator != nil {
		return e.appendTranslatedEvents(buffer, from)
	}
	for token := from; token < e.generated; token++ {
		for index := range e.choices {
			buffer = e.appendChoice(e.appendHeader(append(buffer, "data: "...)), index, token, token+1)
			buffer = append(buffer, "]}\n\n"...)
		}
	}
	if e.includeUsage && e.generated == e.outputTokens {
		buffer = append(e.appendUsage(e.appendHeader(append(buffer, "data: "...))), "\n\n"...)
	}
	return buffer
}

// appendBody appends the response of a unary request.
func (e *execution) appendBody(buffer []byte) []byte {
	if e.translator != nil {
		return e.appendTranslatedBody(buffer)
	}
	embeddings := e.job.Endpoint == protocol.EndpointEmbeddings
	if embeddings {
		buffer = append(append(buffer, `{"id":"`...), e.id...)
		buffer = append(e.appendModel(append(buffer, `","object":"list","model":`...)), `,"data":[`...)
	} else {
		buffer = e.appendHeader(buffer)
	}
	for index := range e.choices {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if embeddings {
			buffer = e.appendEmbedding(buffer, index)
		} else {
			buffer = e.appendChoice(buffer, index, 0, e.outputTokens)
		}
	}
	return e.appendUsage(buffer)
}

// appendEmbedding appends a unit vector that depends only on index and the dimensions.
func (e *execution) appendEmbedding(buffer []byte, index int) []byte {
	buffer = append(appendNumber(buffer, `{"object":"embedding","index":`, index), `,"embedding":`...)
	magnitude := float32(1 / math.Sqrt(float64(e.dimensions)))
	var values []byte
	for dimension := range e.dimensions {
		value := magnitude * float32(1-2*(index>>(dimension%16)&1))
		if e.base64 {
			values = binary.LittleEndian.AppendUint32(values, math.Float32bits(value))
		} else {
			values = strconv.AppendFloat(append(values, ','), float64(value), 'g', -1, 32)
		}
	}
	if e.base64 {
		return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), values), `"}`...)
	}
	return append(append(append(buffer, '['), values[1:]...), "]}"...)
}

func appendError(buffer []byte, message string) []byte {
	buffer = jsonencode.AppendString(append(buffer, `{"error":{"message":`...), message)
	return append(buffer, `,"type":"invalid_request_error","param":null,"code":"invalid_request"}}`...)
}
