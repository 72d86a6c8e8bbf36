package backend

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	maxErrorBytes        = 64 << 10
	maxErrorMessageBytes = 4096
	// streamTrailerTimeout bounds the wait for the end of a response after [DONE], so that the server sees no disconnect.
	streamTrailerTimeout = 20 * time.Millisecond
)

// isTenantError reports whether status concerns the tenant's request. The key that a 401 refuses is the worker's.
func isTenantError(status int) bool { return status/100 == 4 && status != http.StatusUnauthorized }

// forwardRequest runs the call's HTTP request. With an error, the completion still has the tokens so far.
func (b *Backend) forwardRequest(
	ctx context.Context,
	c *call,
	request rewrittenRequest,
) (completion core.Completion, err error) {
	response, err := b.sendRequest(ctx, protocol.EndpointPaths[c.job.Endpoint], request.body, request.isStream)
	if err != nil {
		return completion, err
	}
	defer func() { _ = response.Body.Close() }()
	if status := response.StatusCode; status != http.StatusOK {
		// A truncated error body is still the best description available.
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		if !isTenantError(status) {
			return completion, fmt.Errorf("the backend answered with status %d", status)
		}
		return core.Completion{BackendStatus: uint16(status), Body: normalizeError(body, status)}, nil
	}
	completion.Tokens.Prompt = c.job.Size.PromptTokens
	if request.isStream {
		err = b.readStream(c, response.Body, request.includeUsage, &completion)
		return completion, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(b.maxOutputBytes)+1))
	if err != nil {
		return completion, err
	}
	if len(body) > b.maxOutputBytes {
		return completion, fmt.Errorf("the response exceeds --max-output-bytes (%d)", b.maxOutputBytes)
	}
	document, err := parseResponse(body)
	if err == nil {
		completion.Body = body
		readUsage(document, &completion.Tokens)
	}
	return completion, err
}

// readStream relays a stream to the job or, if that is unary, rebuilds its response.
func (b *Backend) readStream(c *call, stream io.Reader, includeUsage bool, completion *core.Completion) error {
	var assembler *unaryAssembler
	if !c.job.Stream {
		assembler = newUnaryAssembler(c.job.Endpoint, b.maxOutputBytes)
	}
	var previousCount uint32
	err := relayStream(stream, b.maxOutputBytes, includeUsage, &completion.Tokens, func(event []byte) {
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			elapsed := max(now.Sub(c.start), time.Microsecond)
			b.lastProgress = now
			if completion.Tokens.Completion > previousCount {
				previousCount = completion.Tokens.Completion
				completion.FirstToken = cmp.Or(completion.FirstToken, elapsed)
				c.outputEventCount++
			}
			if assembler == nil {
				c.firstToken = cmp.Or(c.firstToken, elapsed)
				host.Emit(now, c.job, event, completion.Tokens)
			}
		})
		if assembler != nil {
			assembler.addEvent(event)
		}
	})
	if err == nil {
		defer time.AfterFunc(streamTrailerTimeout, c.close).Stop()
		_, _ = io.Copy(io.Discard, stream)
	}
	if assembler != nil && err == nil {
		completion.Body, err = assembler.encodeResponse()
	}
	return err
}

// parseResponse parses a response or stream event, which must be a JSON object that reports no error.
func parseResponse(data []byte) (gjson.Result, error) {
	// Unlike gjson.Valid, json.Valid limits the nesting depth.
	document := gjson.ParseBytes(data)
	if !json.Valid(data) || !document.IsObject() {
		return document, errors.New("the backend's output is not a JSON object")
	}
	if document.Get("error").Type != gjson.Null || document.Get("object").Str == "error" {
		return document, errors.New("the backend reported an error after status 200")
	}
	return document, nil
}

// readUsage overwrites tokens with the counts that document reports, and says whether it has any.
func readUsage(document gjson.Result, tokens *core.Tokens) bool {
	usage := document.Get("usage")
	for name, count := range map[string]*uint32{"prompt_tokens": &tokens.Prompt, "completion_tokens": &tokens.Completion} {
		if value := usage.Get(name); value.Type == gjson.Number {
			*count = uint32(min(max(value.Num, 0), math.MaxUint32))
		}
	}
	return usage.IsObject()
}

// relayStream passes each event of a server-sent event stream to emit, as one
// "data:" line, and returns nil only at [DONE]. Until the server reports usage,
// tokens counts one completion token for each choice with output in an event.
func relayStream(
	stream io.Reader,
	maxEventBytes int,
	includeUsage bool,
	tokens *core.Tokens,
	emit func(event []byte),
) error {
	scanner := bufio.NewScanner(stream)
	scanner.Buffer(nil, maxEventBytes)
	var data, event []byte
	for scanner.Scan() {
		line := bytes.TrimPrefix(scanner.Bytes(), []byte("\uFEFF"))
		field, value, _ := bytes.Cut(line, []byte{':'})
		value = bytes.TrimSpace(value)
		switch {
		case string(field) == "error" || (string(field) == "event" && string(value) == "error"):
			return errors.New("the backend reported an error in the stream")
		case string(field) == "data" && string(value) == "[DONE]" && len(data) == 0:
			return nil
		case string(field) == "data":
			data = append(data, value...)
			if len(data) > maxEventBytes {
				return bufio.ErrTooLong
			}
		case len(line) == 0 && len(data) > 0:
			document, err := parseResponse(data)
			if err != nil {
				return err
			}
			choices := document.Get("choices").Array()
			hasUsage := readUsage(document, tokens)
			for _, choice := range choices {
				if !hasUsage && hasOutput(choice) {
					tokens.Completion++
				}
			}
			if includeUsage || !hasUsage || len(choices) > 0 {
				// In valid JSON a carriage return is only white space, but a client would end the line at it.
				event = append(append(event[:0], "data: "...), bytes.ReplaceAll(data, []byte{'\r'}, nil)...)
				event = append(event, "\n\n"...)
				emit(event)
			}
			data = data[:0]
		}
	}
	return cmp.Or(scanner.Err(), errors.New("the stream ended without [DONE]"))
}

// hasOutput reports whether a streamed choice has text, reasoning or a tool call.
func hasOutput(choice gjson.Result) bool {
	found := choice.Get("text").Str != ""
	choice.Get("delta").ForEach(func(key, value gjson.Result) bool {
		found = found || (key.Str != "role" && (value.Str != "" || value.Get("0").IsObject()))
		return !found
	})
	return found
}

// normalizeError converts a model server's 4xx body to OpenAI's error object with a string code.
func normalizeError(body []byte, status int) []byte {
	object := map[string]any{
		"message": strings.TrimSpace(string(body)),
		"type":    "invalid_request_error",
		"param":   nil,
		"code":    "invalid_request",
	}
	if json.Valid(body) {
		source := gjson.ParseBytes(body)
		if nested := source.Get("error"); nested.IsObject() {
			source = nested
		} else if nested.Str != "" {
			object["message"] = nested.Str
		}
		for name := range object {
			if value := source.Get(name).Str; value != "" {
				object[name] = value
			}
		}
	}
	message := cmp.Or(object["message"].(string), http.StatusText(status))
	object["message"] = message[:min(len(message), maxErrorMessageBytes)]
	encoded, _ := encodeJSON(map[string]any{"error": object}) // Strings always encode.
	return encoded
}
