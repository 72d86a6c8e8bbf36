package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	maxJSONDepth  = 64
	bytesPerToken = 4
)

var byteOrderMark = []byte("\uFEFF")

// The top-level fields that the gateway or a worker interprets.
const (
	fieldModel = iota
	fieldStream
	fieldMaxTokens
	fieldMaxCompletionTokens
	fieldCandidateCount
	fieldChoiceCount
	fieldMessages
	fieldPrompt
	fieldInput
	fieldStreamOptions
	fieldPriority
)

var (
	fieldNames = [...]string{
		"model",
		"stream",
		"max_tokens",
		"max_completion_tokens",
		"best_of",
		"n",
		"messages",
		"prompt",
		"input",
		"stream_options",
		"priority",
	}
	requiredField = [...]int{
		protocol.EndpointChatCompletions: fieldMessages,
		protocol.EndpointCompletions:     fieldPrompt,
		protocol.EndpointEmbeddings:      fieldInput,
	}
)

// bodySummary is what the gateway reads from a body. model aliases the body.
type bodySummary struct {
	model  string
	stream bool
	size   protocol.RequestSize
}

// summarizeBody validates a request body. It refuses any spelling of an
// interpreted field that two JSON parsers could read differently: a duplicate,
// an escape sequence or another letter case.
func summarizeBody(body []byte, endpoint protocol.Endpoint) (summary bodySummary, failure *apiError) {
	if exceedsDepth(body) {
		return summary, newInvalidRequest("", "the body nests JSON deeper than %d levels", maxJSONDepth)
	} else if !gjson.ValidBytes(body) || !utf8.Valid(body) {
		return summary, newInvalidRequest("", "the body is not valid JSON in UTF-8")
	}
	root := gjson.Parse(unsafe.String(unsafe.SliceData(body), len(body))) // body is immutable from here on
	if !root.IsObject() {
		return summary, newInvalidRequest("", "the body must be a JSON object")
	}
	var fields [len(fieldNames)]gjson.Result
	root.ForEach(func(key, value gjson.Result) bool {
		for index, name := range &fieldNames {
			if !strings.EqualFold(key.Str, name) {
				continue
			} else if key.Raw[1:len(key.Raw)-1] != name {
				failure = newInvalidRequest(name, "the field %q must be written in lower case, without escape sequences", name)
			} else if fields[index].Exists() {
				failure = newInvalidRequest(name, "the field %q appears more than once", name)
			}
			fields[index] = value
			break
		}
		return failure == nil
	})
	summary.model, summary.stream = fields[fieldModel].Str, fields[fieldStream].Type == gjson.True
	switch required := requiredField[endpoint]; {
	case failure != nil:
		return summary, failure
	case summary.model == "":
		return summary, newInvalidRequest("model", `the field "model" must be a non-empty string`)
	case !fields[required].IsArray() && required == fieldMessages:
		return summary, newInvalidRequest("messages", `the field "messages" must be an array`)
	case !fields[required].IsArray() && fields[required].Type != gjson.String:
		return summary, newInvalidRequest(
			fieldNames[required],
			"the field %q must be a string or an array",
			fieldNames[required],
		)
	case fields[fieldStream].Type != gjson.Null && !fields[fieldStream].IsBool():
		return summary, newInvalidRequest("stream", `the field "stream" must be a boolean`)
	case summary.stream && endpoint == protocol.EndpointEmbeddings:
		return summary, newInvalidRequest("stream", "embeddings cannot be streamed")
	}
	for index := fieldMaxTokens; index <= fieldChoiceCount; index++ {
		if value := &fields[index]; value.Type != gjson.Null &&
			(value.Type != gjson.Number || value.Num < 0 || value.Num > math.MaxInt32 || value.Num != math.Trunc(value.Num)) {
			return summary, newInvalidRequest(
				fieldNames[index],
				"the field %q must be an integer from 0 to %d",
				fieldNames[index],
				math.MaxInt32,
			)
		}
	}
	sequences := 1.0
	if endpoint != protocol.EndpointEmbeddings {
		sequences = max(fields[fieldChoiceCount].Num, fields[fieldCandidateCount].Num, 1)
	}
	if endpoint == protocol.EndpointCompletions {
		sequences *= float64(countPrompts(fields[fieldPrompt]))
	}
	maxTokens := max(fields[fieldMaxTokens].Num, fields[fieldMaxCompletionTokens].Num) * sequences
	summary.size = protocol.RequestSize{
		BodyBytes:    uint32(len(body)),
		PromptTokens: uint32(len(body) / bytesPerToken),
		MaxTokens:    uint32(min(maxTokens, math.MaxUint32)),
	}
	if sequences > 1 {
		summary.size.Sequences = uint32(min(sequences, math.MaxUint32))
	}
	return summary, nil
}

// countPrompts returns the count of prompts that are each completed. An array of token IDs is one prompt.
func countPrompts(prompt gjson.Result) int {
	count := 0
	prompt.ForEach(func(_, element gjson.Result) bool {
		if element.Type != gjson.Number {
			count++
		}
		return true
	})
	return max(count, 1)
}

// exceedsDepth runs before the validator, which recurses.
func exceedsDepth(body []byte) bool {
	if bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("[")) <= maxJSONDepth {
		return false
	}
	depth, inString := 0, false
	for index := 0; index < len(body) && depth <= maxJSONDepth; index++ {
		switch character := body[index]; {
		case character == '"':
			inString = !inString
		case inString && character == '\\':
			index++
		case inString:
		case character == '{' || character == '[':
			depth++
		case character == '}' || character == ']':
			depth--
		}
	}
	return depth > maxJSONDepth
}

// appendIdempotencyKey appends the request ID in a header value, which is bare
// or a quoted string with the escapes \" and \\.
func appendIdempotencyKey(requestID, value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != '"' {
		requestID = append(requestID, value...)
		return requestID, validateRequestID(requestID)
	}
	for index := 1; index < len(value); index++ {
		switch character := value[index]; {
		case character == '"' && index == len(value)-1:
			return requestID, validateRequestID(requestID)
		case character == '\\' && index+1 < len(value) && (value[index+1] == '"' || value[index+1] == '\\'):
			index++
		case character == '"' || character == '\\':
			return nil, errors.New(`has a quote or backslash that is not escaped`)
		}
		requestID = append(requestID, value[index])
	}
	return nil, errors.New("has no closing quote")
}

func validateRequestID(requestID []byte) error {
	if len(requestID) == 0 || len(requestID) > protocol.MaxRequestIDBytes {
		return fmt.Errorf("has %d bytes, expected 1 to %d", len(requestID), protocol.MaxRequestIDBytes)
	} else if !utf8.Valid(requestID) || bytes.ContainsFunc(requestID, unicode.IsControl) {
		return errors.New("must be UTF-8 without control characters")
	}
	return nil
}

// appendGeneratedID appends a UUIDv7 that carries cluster time, so a wrong wall
// clock on this machine cannot make the guard refuse it.
func appendGeneratedID(requestID []byte, now protocol.Time) []byte {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(now/1000)<<16|0x7000|rand.Uint64()&0x0fff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|rand.Uint64()>>2)
	for _, group := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		requestID = append(hex.AppendEncode(requestID, group), '-')
	}
	return hex.AppendEncode(requestID, id[10:])
}

// prefersAsync reports whether any Prefer header lists respond-async.
func prefersAsync(headers [][]byte) bool {
	for _, header := range headers {
		for preference := range bytes.SplitSeq(header, []byte(",")) {
			if name, _, _ := bytes.Cut(
				preference,
				[]byte(";"),
			); bytes.EqualFold(
				bytes.TrimSpace(name),
				[]byte("respond-async"),
			) {
				return true
			}
		}
	}
	return false
}
