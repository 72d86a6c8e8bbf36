package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

const (
	model = "llama"
	// tokenPrefix starts the text of a token, which continues with the time of its write in Unix microseconds.
	tokenPrefix = `"content":"t`

	// The responses have the fields of vLLM's.
	identity  = `"id":"chatcmpl-5f1c0e4ab7d94c1e9b1d6a3c8e27f0aa","created":1799417980,"model":"` + model + `"`
	usage     = `"usage":{"prompt_tokens":50,"total_tokens":%d,"completion_tokens":%d}`
	eventHead = `data: {` + identity + `,"object":"chat.completion.chunk","choices":[`
	unaryBody = `{` + identity + `,"object":"chat.completion",` +
		`"choices":[{"index":0,"message":{"role":"assistant","content":"%s",` +
		`"tool_calls":[]},"logprobs":null,"finish_reason":"length"}],` + usage + `,"prompt_logprobs":null}`
)

// startBackend serves the workload's responses, at little cost of its own.
func startBackend(w *workload) *httptest.Server {
	vector := `{"object":"embedding","index":0,"embedding":[` + strings.Repeat("-0.012345678,", 1535) + `0.5]}`
	embeddings := fmt.Appendf(nil, `{%s,"object":"list","data":[%s],`+usage+`}`,
		identity, strings.Repeat(vector+",", w.embeddingsBytes/len(vector))+vector, 50, 0)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST /v1/embeddings", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writeUnary(writer, embeddings)
	})
	mux.HandleFunc("POST /v1/chat/completions", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A failure is the client's to report.
		fields := gjson.ParseBytes(body)
		tokenCount := int(fields.Get("max_tokens").Int())
		if fields.Get("stream").Bool() {
			writeStream(writer, request, tokenCount, w.isBatched, fields.Get("stream_options"))
		} else {
			writeUnary(writer, fmt.Appendf(nil, unaryBody, strings.Repeat("word ", tokenCount), 50+tokenCount, tokenCount))
		}
	})
	return httptest.NewServer(mux)
}

func writeUnary(writer http.ResponseWriter, body []byte) {
	time.Sleep(unaryDelay)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

func writeStream(
	writer http.ResponseWriter,
	request *http.Request,
	tokenCount int,
	isBatched bool,
	options gjson.Result,
) {
	writer.Header().Set("Content-Type", "text/event-stream")
	next := time.Now().Truncate(tokenInterval)
	if !isBatched {
		next = next.Add(rand.N(tokenInterval))
	}
	hasEventUsage := options.Get("continuous_usage_stats").Bool()
	var event []byte
	for count := 1; count <= tokenCount && request.Context().Err() == nil; count++ {
		next = next.Add(tokenInterval)
		time.Sleep(time.Until(next))
		finishReason := "null"
		if count == tokenCount {
			finishReason = `"length"`
		}
		event = fmt.Appendf(
			event[:0],
			eventHead+`{"index":0,"delta":{`+tokenPrefix+`%d"},"logprobs":null,"finish_reason":%s}]`,
			time.Now().UnixMicro(),
			finishReason,
		)
		if hasEventUsage {
			event = fmt.Appendf(event, ","+usage, 50+count, count)
		}
		_, _ = writer.Write(append(event, "}\n\n"...))
		writer.(http.Flusher).Flush()
	}
	if options.Get("include_usage").Bool() {
		_, _ = fmt.Fprintf(writer, eventHead+"],"+usage+"}\n\n", 50+tokenCount, tokenCount)
	}
	_, _ = io.WriteString(writer, "data: [DONE]\n\n")
}

// parseTokenTime returns the time at which the backend wrote the token in line, if it has one.
func parseTokenTime(line []byte) (sentAt time.Time, isToken bool) {
	_, rest, _ := bytes.Cut(line, []byte(tokenPrefix))
	digits, _, _ := bytes.Cut(rest, []byte{'"'})
	if len(digits) == 0 {
		return sentAt, false
	}
	microseconds, err := strconv.ParseInt(string(digits), 10, 64)
	return time.UnixMicro(microseconds), err == nil
}
