package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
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

var embedding = `{"object":"embedding","index":0,"embedding":[` + strings.Repeat("-0.012345678,", 1535) + `0.5]}`

// startBackend serves the workload's responses, at little cost of its own.
func startBackend(ctx context.Context, w *workload) *httptest.Server {
	var engines []engine
	for start := time.Now(); len(engines) == 0 || len(engines) < engineCount && !w.isBatched; {
		engines = append(engines, startEngine(ctx, start.Add(time.Duration(len(engines))*tokenInterval/engineCount)))
	}
	var embeddings sync.Map // the response for each count of inputs
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST /v1/embeddings", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A failure is the client's to report.
		inputCount := max(int(gjson.GetBytes(body, "input.#").Int()), 1)
		response, found := embeddings.Load(inputCount)
		if !found {
			response = fmt.Appendf(nil, `{%s,"object":"list","data":[%s],`+usage+`}`,
				identity, strings.Repeat(embedding+",", inputCount-1)+embedding, 50, 0)
			embeddings.Store(inputCount, response)
		}
		writeUnary(writer, response.([]byte))
	})
	mux.HandleFunc("POST /v1/chat/completions", func(writer http.ResponseWriter, request *http.Request) {
		body := make([]byte, max(request.ContentLength, 0))
		_, _ = io.ReadFull(request.Body, body) // A failure is the client's to report.
		fields := gjson.ParseBytes(body)
		tokenCount := int(fields.Get("max_tokens").Int())
		if fields.Get("stream").Bool() {
			engines[rand.N(len(engines))].writeStream(ctx, writer, tokenCount, fields.Get("stream_options"))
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

// parseTokenTimes appends the time at which the backend wrote each token in whole lines, and returns the rest of text.
func parseTokenTimes(sentTimes []time.Time, text []byte) (_ []time.Time, rest []byte) {
	for end := bytes.IndexByte(text, '\n'); end >= 0; end = bytes.IndexByte(text, '\n') {
		_, token, _ := bytes.Cut(text[:end], []byte(tokenPrefix))
		if digits, _, _ := bytes.Cut(token, []byte{'"'}); len(digits) > 0 {
			if microseconds, err := strconv.ParseInt(string(digits), 10, 64); err == nil {
				sentTimes = append(sentTimes, time.UnixMicro(microseconds))
			}
		}
		text = text[end+1:]
	}
	return sentTimes, text
}
