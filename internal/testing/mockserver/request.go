package mockserver

import (
	"cmp"
	"io"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"
)

const defaultMaxTokens = 16

// extensionFields are the request fields that vLLM and SGLang add to the OpenAI API.
var extensionFields = []string{
	"priority", "ignore_eos", "min_tokens", "return_token_ids", "return_progress", "timings_per_token", "cache_salt",
	"stream_options.continuous_usage_stats",
}

// inference is a valid inference request.
type inference struct {
	body   gjson.Result
	isChat bool
	user   string
	// promptTokens has the size of each prompt, each of which gets choiceCount sequences.
	promptTokens           []int
	choiceCount, maxTokens int
}

func (i *inference) countSequences() int { return len(i.promptTokens) * i.choiceCount }

func (i *inference) sumPromptTokens() (total int) {
	for _, count := range i.promptTokens {
		total += count
	}
	return total
}

func (s *Server) parseInference(path string, body gjson.Result) *inference {
	parsed := &inference{
		body:        body,
		isChat:      path == "/v1/chat/completions",
		user:        body.Get("user").Str,
		choiceCount: max(1, int(body.Get("n").Int())),
		maxTokens: int(
			cmp.Or(
				body.Get("max_completion_tokens").Int(),
				body.Get("max_tokens").Int(),
				int64(s.config.DefaultMaxTokens),
				defaultMaxTokens,
			),
		),
	}
	prompt := body.Get("prompt")
	if path == "/v1/embeddings" {
		prompt = body.Get("input")
	}
	switch {
	case parsed.isChat && body.Get("messages").IsArray():
		parsed.promptTokens = []int{countTokens(body.Get("messages.#.content"))}
	case prompt.Type == gjson.String || prompt.Get("0").Type == gjson.Number:
		parsed.promptTokens = []int{countTokens(prompt)}
	default:
		for _, element := range prompt.Array() {
			parsed.promptTokens = append(parsed.promptTokens, countTokens(element))
		}
	}
	return parsed
}

// countTokens counts the tokens of text, token IDs and content parts.
func countTokens(value gjson.Result) (count int) {
	switch {
	case value.IsArray():
		for _, element := range value.Array() {
			count += countTokens(element)
		}
		return count
	case value.Get("type").Str == "image_url":
		return ImageTokens
	case value.IsObject():
		return countTokens(value.Get("text"))
	default:
		return len(strings.Fields(value.String()))
	}
}

func (s *Server) findUnknownField(body gjson.Result) string {
	for _, field := range extensionFields {
		if s.config.RejectUnknownFields && body.Get(field).Exists() {
			return field
		}
	}
	return ""
}

func (s *Server) serveInference(writer http.ResponseWriter, request *http.Request) {
	data, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	if value := request.Header.Get("traceparent"); value != "" {
		s.traceParents.Store(value, true)
	}
	parsed := s.parseInference(request.URL.Path, gjson.ParseBytes(data))
	isStream := parsed.body.Get("stream").Bool()
	isEmbedding := request.URL.Path == "/v1/embeddings"
	unknownField := s.findUnknownField(parsed.body)
	switch fault := s.getFault(); {
	case fault == FaultModelNotFound || parsed.body.Get("model").Str != s.config.Model:
		s.writeError(writer, http.StatusNotFound, "unknown model "+parsed.body.Get("model").Str)
	case fault == FaultRateLimit || parsed.user == UserRateLimited:
		writer.Header().Set("Retry-After", RetryAfterSeconds)
		s.writeError(writer, http.StatusTooManyRequests, "the request queue is full")
	case fault == FaultInternalError || parsed.user == UserInternalError:
		s.writeError(writer, http.StatusInternalServerError, InternalErrorMessage)
		_ = http.NewResponseController(writer).Flush() // The client may have left.
		panic(http.ErrAbortHandler)
	case unknownField != "":
		s.writeError(writer, http.StatusBadRequest, "unknown field "+unknownField)
	case isEmbedding && s.config.EmbeddingSize == 0:
		s.writeError(writer, http.StatusNotImplemented, "the model does not support embeddings")
	case len(parsed.promptTokens) == 0:
		s.writeError(writer, http.StatusBadRequest, "the request has no prompt")
	case parsed.body.Get("temperature").Num < 0:
		s.writeError(writer, http.StatusBadRequest, "temperature must not be negative")
	case parsed.user == UserInvalid && !isStream:
		s.writeError(writer, http.StatusBadRequest, InvalidMessage)
	case isEmbedding:
		s.serveEmbeddings(request.Context(), writer, parsed)
	case isStream:
		s.serveStream(request.Context(), writer, parsed)
	default:
		s.serveUnary(request.Context(), writer, parsed)
	}
}
