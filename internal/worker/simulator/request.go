package simulator

import (
	"fmt"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// Limits of the simulated model. A request beyond them gets status 400.
const (
	maxOutputTokens    = 65536 // over all choices
	maxChoices         = 128   // for each prompt
	maxEmbeddingInputs = 2048
	maxEmbeddingValues = 1 << 20 // over all inputs
	defaultDimensions  = 16
)

// request is what the simulator reads from a body.
type request struct {
	outputTokens int // for each choice
	choices      int // or embedding inputs
	dimensions   int
	includeUsage bool
	base64       bool
	stopsEarly   bool // before max_tokens
	// invalid, unless empty, is the message of a 400 response.
	invalid string
}

// bodyFields are the fields that are needed only at a job's start. Their strings alias the body.
type bodyFields struct {
	user, cacheSalt string
	// These are JSON.
	messages, tools, prompt, input, metadata string
	hasMaxTokens, ignoresEOS                 bool
}

// parseRequest reads body in one pass.
func parseRequest(job *core.Job, body []byte) (parsed request, fields bodyFields) {
	var maxTokens, maxCompletionTokens int64
	choices := int64(1)
	inputs := int64(1)
	promptCount := int64(1)
	dimensions := int64(defaultDimensions)
	// gjson.ParseBytes would copy the body.
	gjson.Parse(unsafe.String(unsafe.SliceData(body), len(body))).ForEach(func(key, value gjson.Result) bool {
		if value.Type == gjson.Null {
			return true
		}
		switch key.Str {
		case "max_tokens":
			maxTokens = value.Int()
		case "max_completion_tokens":
			maxCompletionTokens = value.Int()
		case "n":
			choices = value.Int()
		case "user":
			fields.user = value.Str
		case "cache_salt":
			fields.cacheSalt = value.Str
		case "messages":
			fields.messages = value.Raw
		case "tools":
			fields.tools = value.Raw
		case "metadata":
			fields.metadata = value.Raw
		case "ignore_eos":
			fields.ignoresEOS = value.Bool()
		case "stream_options":
			parsed.includeUsage = value.Get("include_usage").Bool()
		case "encoding_format":
			parsed.base64 = value.Str == "base64"
		case "dimensions":
			dimensions = value.Int()
		case "input":
			inputs, fields.input = countInputs(value), value.Raw
		case "prompt":
			if job.Endpoint == protocol.EndpointCompletions {
				promptCount, fields.prompt = max(countInputs(value), 1), value.Raw
			}
		}
		return true
	})
	if job.Endpoint == protocol.EndpointEmbeddings {
		parsed.choices = parsed.checkRange("the count of inputs", inputs, maxEmbeddingInputs)
		parsed.dimensions = parsed.checkRange("dimensions", dimensions, maxEmbeddingValues/parsed.choices)
		return parsed, fields
	}
	fields.hasMaxTokens = maxCompletionTokens != 0 || maxTokens != 0
	tokens := int64(referenceCompletionTokens)
	if maxCompletionTokens != 0 {
		tokens = maxCompletionTokens
	} else if maxTokens != 0 {
		tokens = maxTokens
	}
	parsed.choices = parsed.checkRange("n", choices, maxChoices)
	parsed.choices *= parsed.checkRange("the count of prompts", promptCount, maxOutputTokens/parsed.choices)
	parsed.outputTokens = parsed.checkRange("max_tokens", tokens, maxOutputTokens/parsed.choices)
	return parsed, fields
}

// isPromptList reports whether "input" or "prompt" is a list. An array of numbers is one tokenized input.
func isPromptList(value gjson.Result) bool {
	return value.IsArray() && value.Get("0").Type != gjson.Number
}

// countInputs counts the inputs in "input" or "prompt".
func countInputs(value gjson.Result) int64 {
	if isPromptList(value) {
		return value.Get("#").Int()
	}
	return 1
}

// checkRange returns value if it is in [1, maximum]; otherwise it marks the request invalid and returns 1.
func (r *request) checkRange(name string, value int64, maximum int) int {
	if value < 1 || value > int64(maximum) {
		r.invalid = fmt.Sprintf("%s is %d, expected 1 to %d", name, value, maximum)
		return 1
	}
	return int(value)
}
