package backend

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// streamTrailerTimeout bounds the wait for the end of a response after [DONE], so that the server sees no disconnect.
const streamTrailerTimeout = 20 * time.Millisecond

// relay passes the server's response to one call on to its job.
type relay struct {
	backend *Backend
	call    *call
	request *rewrittenRequest
	counter tokenCounter
	// model is the JSON string that replaces the server's name of the model, or "".
	model string
	// assembler is set if the job is unary and the server answers with a stream.
	assembler *unaryAssembler
	// body is the response of a unary job.
	body []byte
	// firstToken is core.Completion.FirstToken.
	firstToken time.Duration
	// event is a reused buffer. usageEvent is the stream's last event without choices that had usage.
	event, usageEvent []byte
}

// forwardRequest runs the call's HTTP request. After a failure, the completion still has the tokens so far.
func (b *Backend) forwardRequest(ctx context.Context, c *call, request *rewrittenRequest) (completion core.Completion) {
	r := &relay{backend: b, call: c, request: request, counter: tokenCounter{request: request}}
	if b.config.Model != "" {
		r.model = string(executionlog.AppendJSONString(nil, b.worker.Model))
	}
	err := b.client.exchangeMessage(ctx, request.message, r.readResponse)
	if err == nil {
		completion = core.Completion{Body: r.body, FirstToken: r.firstToken}
	} else {
		completion = b.describeFailure(err)
	}
	if completion.BackendStatus != 0 {
		return completion
	}
	if err != nil && ctx.Err() == nil {
		b.logger.Warn("backend request failed", "ticket", string(c.job.Ticket.AppendText(nil, c.job.Shard)), "error", err)
	}
	completion.Tokens = r.counter.getTokens()
	if !r.counter.hasPromptCount {
		completion.Tokens.Prompt = min(estimatePromptTokens(request), c.job.Size.PromptTokens)
	}
	return completion
}

func (r *relay) readResponse(response *http.Response) error {
	switch status := response.StatusCode; {
	case status != http.StatusOK:
		// A truncated error body is still the best description available.
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return &serverError{status, body, isOverloadStatus(status), parseRetryAfter(response.Header)}
	case r.request.isStream:
		return r.readStream(response.Body)
	default:
		return r.readUnary(response)
	}
}

func (r *relay) readUnary(response *http.Response) error {
	maxBytes := int64(r.backend.maxOutputBytes)
	if response.ContentLength > maxBytes {
		return errOutputTooLarge
	}
	body := bytes.NewBuffer(make([]byte, 0, response.ContentLength+bytes.MinRead+1))
	byteCount, err := body.ReadFrom(io.LimitReader(response.Body, maxBytes+1))
	if err != nil {
		return err
	}
	if byteCount > maxBytes {
		return errOutputTooLarge
	}
	d, err := parseDocument(body.Bytes())
	if err != nil {
		return err
	}
	if _, err := r.counter.addDocument(&d); err != nil {
		return err
	}
	r.body = body.Bytes()
	if r.model != "" {
		r.body = d.appendEdited(r.body[:0], edits{model: r.model})
	}
	return nil
}

func (r *relay) readStream(stream io.Reader) (err error) {
	if !r.call.job.Stream {
		r.assembler = newUnaryAssembler(r.call.job.Endpoint, r.backend.maxOutputBytes)
	}
	if err := scanEvents(stream, r.backend.maxOutputBytes, r.relayEvent, r.relayComment); err != nil {
		return err
	}
	if len(r.usageEvent) > 0 && !r.request.hidesUsage {
		r.emitEvent(r.usageEvent, false)
	}
	defer time.AfterFunc(streamTrailerTimeout, r.call.close).Stop()
	_, _ = io.Copy(io.Discard, stream)
	if r.assembler != nil {
		r.body, err = r.assembler.encodeResponse()
	}
	return err
}

// relayComment keeps the client's connection alive. A comment is no progress: a server's front end writes it.
func (r *relay) relayComment() {
	if r.assembler == nil {
		r.emitEvent([]byte(": keep-alive\n\n"), false)
	}
}

func (r *relay) relayEvent(data []byte) error {
	d, err := parseDocument(data)
	if err != nil {
		return err
	}
	if d.isPromptProgress {
		r.backend.driver.Update(func(now protocol.Time, _ *core.Host) { r.backend.lastProgress = now })
		if r.request.hidesPromptProgress {
			return nil
		}
	}
	summary, err := r.counter.addDocument(&d)
	if err != nil {
		return err
	}
	changes := edits{
		model:       r.model,
		dropUsage:   summary.choiceCount > 0 && r.request.hidesEventUsage,
		dropTimings: summary.hasContent && r.request.hidesEventTimings && !d.usage.IsObject(),
	}
	if r.request.profile.isLlamaCpp && len(r.counter.sequences) > 1 && d.usage.IsObject() {
		changes.usage = r.counter.formatUsage()
	}
	r.event = append(d.appendEdited(append(r.event[:0], dataPrefix...), changes), "\n\n"...)
	if summary.choiceCount == 0 && d.usage.IsObject() {
		// llama.cpp sends one for each choice, and clients expect one at the end.
		r.event, r.usageEvent = r.usageEvent, r.event
		return nil
	}
	r.emitEvent(r.event, summary.hasContent)
	if r.assembler != nil {
		return r.assembler.err
	}
	return nil
}

func (r *relay) emitEvent(event []byte, hasContent bool) {
	c := r.call
	if r.assembler != nil {
		r.assembler.addEvent(event)
	}
	r.backend.driver.Update(func(now protocol.Time, host *core.Host) {
		if hasContent {
			r.backend.lastProgress = now
			r.firstToken = cmp.Or(r.firstToken, max(now.Sub(c.start), time.Microsecond))
			c.contentEventCount++
		}
		switch {
		case r.assembler != nil:
		case hasContent:
			c.firstToken = r.firstToken
			host.Emit(now, c.job, event, r.counter.getTokens())
		default:
			host.EmitMetadata(now, c.job, event)
		}
	})
}

// document is a unary response or one event. Its members are located in one pass and not decoded.
type document struct {
	object, choices, usage, timings gjson.Result
	// isPromptProgress marks an event with which llama.cpp reports a batch of the prompt.
	isPromptProgress bool
}

// parseDocument requires a JSON object that reports no error. The result does not refer to data.
func parseDocument(data []byte) (d document, err error) {
	d.object = gjson.ParseBytes(data)
	// Unlike gjson.Valid, json.Valid limits the nesting depth.
	if !json.Valid(data) || !d.object.IsObject() {
		return d, errors.New("the server's output is not a JSON object")
	}
	isError := false
	for key, value := range d.object.ForEach {
		switch key.Str {
		case "choices":
			d.choices = value
		case "usage":
			d.usage = value
		case "timings":
			d.timings = value
		case "prompt_progress":
			d.isPromptProgress = true
		case "error":
			isError = isError || value.Type != gjson.Null
		case "object":
			isError = isError || value.Str == "error"
		}
	}
	if isError {
		return d, parseEmbeddedError(bytes.Clone(data))
	}
	return d, nil
}

// edits are changes to the members of a document. model and usage are JSON values, or "" for no change.
type edits struct {
	model, usage           string
	dropUsage, dropTimings bool
}

func (d *document) appendEdited(output []byte, changes edits) []byte {
	if changes == (edits{}) {
		return append(output, d.object.Raw...)
	}
	output = append(output, '{')
	separator := ""
	for key, value := range d.object.ForEach {
		switch {
		case key.Str == "usage" && changes.dropUsage, key.Str == "timings" && changes.dropTimings:
			continue
		case key.Str == "usage":
			value.Raw = cmp.Or(changes.usage, value.Raw)
		case key.Str == "model":
			value.Raw = cmp.Or(changes.model, value.Raw)
		}
		output = append(append(output, separator...), key.Raw...)
		output = append(append(output, ':'), value.Raw...)
		separator = ","
	}
	return append(output, '}')
}
