package backend

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// streamTrailerTimeout bounds the wait for the end of a response after [DONE], so that the server sees no disconnect.
const streamTrailerTimeout = 20 * time.Millisecond

// relay passes the server's response to one call on to its job. It implements httpclient.Handler.
type relay struct {
	backend  *Backend
	call     *call
	request  *rewrittenRequest
	head     httpclient.Head
	counter  tokenCounter
	scanner  eventScanner
	emission emission
	// body is a unary response, or the start of an error response. While a long response of unknown length
	// arrives, it is only the part after blocks.
	body   []byte
	blocks blockBuffer
	// firstToken is core.Completion.FirstToken.
	firstToken time.Duration
	// choices are collected if request.needsOutputCheck.
	choices   map[int64]*collectedChoice
	heldEvent *heldEvent
	// usageEvent is the stream's last event without choices that had usage.
	usageEvent []byte
	// echoedChoices are the indexes of the choices whose echo came in a hidden progress event.
	echoedChoices []int64
	// trailerTimer is set from [DONE] on.
	trailerTimer *time.Timer
	// sequences is set if the stream is sent in parts.
	sequences *sequenceBatch
	// sentExchange is set if the request is sent whole. getPromptEstimate, unless nil, replaces its body.
	sentExchange      *httpclient.Exchange
	getPromptEstimate func() uint32
}

func (r *relay) sendRequest() {
	switch batch := newSequenceBatch(r.request, r.call.job); {
	case batch == nil:
		r.sentExchange = &r.call.exchange
		r.backend.client.sendMessage(&r.call.exchange, &r.request.message, r)
	case r.request.isStream:
		r.sequences = batch
		r.sendNextSequences()
	default:
		go r.backend.runUnaryParts(r.call, batch)
	}
}

func (r *relay) HandleHead(head httpclient.Head) error {
	r.head = head
	maxBytes := r.backend.maxOutputBytes
	switch {
	case head.Status != http.StatusOK:
	case r.request.readsEvents():
		r.scanner = eventScanner{handler: r, maxEventBytes: maxBytes}
	case head.ContentLength > maxBytes:
		return errOutputTooLarge
	case head.ContentLength > 0:
		r.body = bufferpool.Allocate(head.ContentLength)
	}
	return nil
}

// GetFreeBuffer implements httpclient.BodyCollector.
func (r *relay) GetFreeBuffer() []byte {
	if r.head.Status != http.StatusOK || r.request.readsEvents() {
		return nil
	}
	return r.body[len(r.body):cap(r.body)]
}

func (r *relay) HandleBody(data []byte) error {
	switch {
	case r.head.Status != http.StatusOK:
		r.body = appendLimited(r.body, data, maxErrorBytes)
		if len(r.body) == maxErrorBytes {
			return errOutputTooLarge
		}
	case r.request.readsEvents():
		err := r.scanner.scanInput(data)
		if r.scanner.isDone && r.trailerTimer == nil && !r.sequences.hasNextPart() {
			r.trailerTimer = time.AfterFunc(streamTrailerTimeout, func() { r.backend.client.Close(&r.call.exchange, nil) })
		}
		return err
	case r.blocks.byteCount+len(r.body)+len(data) > r.backend.maxOutputBytes:
		return errOutputTooLarge
	default:
		if r.head.ContentLength < 0 && len(r.body)+len(data) > maxCopyBytes {
			r.blocks.addBlock(r.body)
			r.body = make([]byte, 0, maxCopyBytes)
		}
		r.body = append(bufferpool.Grow(r.body, len(data)), data...)
	}
	return nil
}

func (r *relay) HandleEnd(err error) {
	if r.sequences.hasNextPart() && r.scanner.isDone && r.counter.checkFinished() == nil {
		go r.continueSequences()
		return
	}
	byteCount := r.blocks.byteCount + len(r.body)
	if !r.counter.hasPromptCount { // It is then parsed for an estimate, or for the count of its inputs.
		byteCount += len(r.request.body)
	}
	if byteCount > maxInlineBytes {
		if c := r.call; err == nil && !r.request.readsEvents() {
			r.call = c.copyForParsing()
			r.backend.beginParsing(c, func() { r.backend.endCall(c, r.buildCompletion(nil)) })
			return
		}
	}
	if byteCount > maxInlineBytes || r.request.validator != nil || r.getPromptEstimate != nil {
		go func() { r.backend.endCall(r.call, r.buildCompletion(err)) }()
	} else {
		r.backend.endCall(r.call, r.buildCompletion(err))
	}
}

// buildCompletion takes the error that ended the exchange. After a failure, the completion still has the tokens so far.
func (r *relay) buildCompletion(err error) (completion core.Completion) {
	b, job := r.backend, r.call.job
	defer r.releaseBody(r.request)
	switch status := r.head.Status; {
	case status == 0:
	case status != http.StatusOK:
		// A truncated error body is still the best description available.
		err = &serverError{status, r.body, parseRetryAfter(r.head.RetryAfter)}
	case r.request.readsEvents() && (err == nil || r.scanner.isDone):
		err = r.finishStream()
	case err == nil:
		err = r.finishUnary()
	}
	if err == nil {
		completion = core.Completion{Body: r.body, FirstToken: r.firstToken}
	} else {
		completion = b.describeFailure(r.call, err, r.firstToken != 0)
		if r.sequences != nil && r.sequences.firstIndex > 0 && completion.IsUnsent {
			completion = core.Completion{Failed: true} // The server has run the earlier parts.
		}
	}
	if completion.BackendStatus != 0 && r.firstToken == 0 {
		return completion // Without content, not even a cancelled job is billed.
	}
	if err != nil && completion.BackendStatus == 0 && !errors.Is(err, net.ErrClosed) {
		b.logger.Warn("backend request failed", "ticket", string(job.Ticket.AppendText(nil, job.Shard)), "error", err)
	}
	if completion.Tokens = r.getBilledTokens(); err != nil {
		completion.Tokens = r.counter.markUnknownCache(completion.Tokens)
	}
	return completion
}

// getBilledTokens estimates the prompt if the server has not counted it.
func (r *relay) getBilledTokens() core.Tokens {
	tokens, size := r.counter.getTokens(), &r.call.job.Size
	if !r.counter.hasPromptCount && r.getPromptEstimate != nil {
		tokens.Prompt = min(r.getPromptEstimate(), size.GetMinPromptTokens())
	} else if !r.counter.hasPromptCount {
		tokens.Prompt = min(estimatePromptTokens(r.request), size.GetMinPromptTokens())
	}
	return tokens
}

func (r *relay) finishUnary() error {
	isJoined := r.blocks.byteCount > 0
	if isJoined {
		r.blocks.addBlock(r.body)
		r.body = r.blocks.joinBlocks()
	}
	d, err := parseDocument(r.body)
	if err != nil {
		return err
	}
	if _, err := r.counter.addDocument(&d); err != nil {
		return err
	}
	if err := r.counter.checkFinished(); err != nil {
		return err
	}
	if !r.request.endpoint.GetAPI().Generates() {
		if err := checkEmbeddings(d.data, countInputs(gjson.Get(aliasString(r.request.body), "input"))); err != nil {
			return err
		}
	}
	if !r.counter.hasPromptCount && d.isOllamaToolCall() {
		return errors.New("the server aborted the generation after a tool call: the response has no token counts")
	}
	hasEndedWithCalls, err := r.collectChoices(&d)
	if err != nil {
		return err
	}
	if hasEndedWithCalls {
		r.correctFinishReasons(&d)
	}
	if d.isEdited {
		bufferpool.Release(r.body)
		r.body = []byte(d.object)
	}
	if err := r.checkChoices(); err != nil {
		return err
	}
	if r.request.translator != nil {
		return r.translateResponse(&d)
	}
	received := r.body
	switch model := r.request.responseModelJSON; {
	case model != "":
		r.body = d.appendEdited(make([]byte, 0, len(received)+len(model)), edits{model: model})
		bufferpool.Release(received)
	case r.head.ContentLength < 0 && !isJoined && len(received) > protocol.OutputBlockBytes:
		r.body = bytes.Clone(received) // The host would retain the unused capacity too.
		bufferpool.Release(received)
	}
	return nil
}

func (r *relay) finishStream() error {
	if r.trailerTimer != nil {
		r.trailerTimer.Stop()
	}
	if err := cmp.Or(r.scanner.scanEnd(), r.counter.checkFinished()); err != nil {
		return cmp.Or(r.counter.checkRepetition(), err)
	}
	if err := r.releaseHeldEvent(); err != nil {
		return err
	}
	switch err := r.checkChoices(); {
	case err != nil:
		return err
	case r.request.collectsEvents:
		return r.translateResponse(new(document))
	case r.request.translator != nil:
		return r.emitTranslatedEnd()
	case len(r.usageEvent) > 0 && !r.request.hidesUsage:
		r.emitEvent(r.usageEvent, false)
	}
	return nil
}

// handleComment keeps the client's connection alive. A comment is no progress: a server's front end writes it.
func (r *relay) handleComment() {
	if r.request.isStream {
		r.emitEvent([]byte(": keep-alive\n\n"), false)
	}
}

// eventScratch is the memory for handling one event. It is pooled, so that it stays in the processor's cache.
type eventScratch struct {
	document document
	edited   []byte
}

func (s *eventScratch) encodeEvent(changes edits) {
	s.edited = append(s.document.appendEdited(append(s.edited[:0], dataPrefix...), changes), "\n\n"...)
}

var eventScratches = sync.Pool{New: func() any { return new(eventScratch) }}

func (r *relay) handleEvent(data []byte) error {
	scratch := eventScratches.Get().(*eventScratch)
	defer eventScratches.Put(scratch)
	d := &scratch.document
	if r.sequences != nil {
		data = r.sequences.renumberEvent(data)
	}
	if err := d.parse(data); err != nil {
		return err
	}
	if d.isPromptProgress {
		r.handlePromptProgress(scratch)
		return nil
	}
	summary, err := r.counter.addDocument(d)
	if err != nil {
		return err
	}
	hasEndedWithCalls, err := r.collectChoices(d)
	if err == nil && summary.choiceCount > 0 {
		err = r.releaseHeldEvent()
	}
	switch {
	case err != nil:
		return err
	case hasEndedWithCalls && r.awaitsTokenCounts():
		r.heldEvent = &heldEvent{[]byte(d.object), summary}
		return nil
	case hasEndedWithCalls:
		r.correctFinishReasons(d)
	}
	return r.forwardEvent(scratch, summary)
}

// forwardEvent takes the event in scratch.document, which has been counted and checked.
func (r *relay) forwardEvent(scratch *eventScratch, summary documentSummary) error {
	d := &scratch.document
	if r.request.collectsEvents {
		return r.collectEvent(d)
	}
	// The event of a special token has no text, but shows that the server still generates.
	isTextlessToken := r.firstToken != 0 && summary.choiceCount > 0 && r.counter.unfinishedCount > 0
	if r.request.translator != nil {
		return r.emitTranslatedEvent(scratch, summary.hasContent || isTextlessToken)
	}
	if !summary.hasContent && r.isRepeatedRole(d) {
		return nil
	}
	changes := edits{
		model:       r.request.responseModelJSON,
		dropUsage:   summary.choiceCount > 0 && r.request.hidesEventUsage,
		dropTimings: summary.hasContent && r.request.hidesEventTimings && !d.usage.IsObject(),
	}
	if r.request.profile.isLlamaCpp && len(r.counter.sequences.others) > 0 && d.usage.IsObject() ||
		r.sequences != nil && summary.choiceCount == 0 && d.usage.IsObject() {
		changes.usage = formatUsage(r.counter.prompt, r.counter.completion)
	}
	scratch.encodeEvent(changes)
	if summary.choiceCount == 0 && d.usage.IsObject() {
		// llama.cpp sends one for each choice, and clients expect one at the end.
		r.usageEvent = append(r.usageEvent[:0], scratch.edited...)
		return nil
	}
	r.emitEvent(scratch.edited, summary.hasContent || isTextlessToken)
	return nil
}

// emission is the event that a relay passes to its job. apply is relay.applyEmission, so that no event allocates.
type emission struct {
	event      []byte
	hasContent bool
	apply      func(protocol.Time, *core.Host)
}

func (r *relay) emitEvent(event []byte, hasContent bool) {
	if r.emission.apply == nil {
		r.emission.apply = r.applyEmission
	}
	if hasContent && r.firstToken == 0 {
		defer r.releasePrompt()
	}
	r.emission.event, r.emission.hasContent = event, hasContent
	r.backend.driver.Update(r.emission.apply)
	r.emission.event = nil
}

func (r *relay) applyEmission(now protocol.Time, host *core.Host) {
	c := r.call
	if !r.emission.hasContent {
		host.EmitMetadata(now, c.job, r.emission.event)
		return
	}
	r.backend.recordOutput(now)
	r.firstToken = cmp.Or(r.firstToken, max(now.Sub(c.start), time.Microsecond))
	c.contentEventCount++
	c.lastContent = now
	switch c.contentEventCount {
	case 1:
		host.HandleFirstToken(now, c.job)
	case core.LongStreamTokens:
		c.exchange.AllowDelay()
	}
	if c.closesAtFirstToken && c.closedAt == 0 {
		r.backend.stopCall(now, c)
	}
	c.firstToken = r.firstToken
	host.Emit(now, c.job, r.emission.event, r.counter.markUnknownCache(r.counter.getTokens()))
}
