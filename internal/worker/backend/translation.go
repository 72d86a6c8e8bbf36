package backend

import (
	"bytes"
	"crypto/rand"
	"errors"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

// translateRequest returns the body for the server's endpoint, and a Translator unless that is the tenant's.
func (b *Backend) translateRequest(p *profile, c *call, body []byte) ([]byte, *translation.Translator, error) {
	endpoint := c.job.TenantEndpoint
	if !endpoint.IsTranslated() {
		return body, nil, nil
	}
	if p.endpoint != protocol.EndpointChatCompletions {
		return nil, nil, &fieldError{"model", "names a model whose server has no chat completions, which " +
			endpoint.GetAPI().Path + " needs; use " + p.endpoint.GetAPI().Path}
	}
	body, translator, err := translation.TranslateRequest(endpoint, body, b.config.ExtraFields)
	if refused, isField := errors.AsType[*translation.FieldError](err); isField {
		return nil, nil, &fieldError{refused.Name, refused.Problem}
	}
	translator.ID, translator.CreatedAt = rand.Text(), int64(c.start.Window())
	return body, translator, nil
}

// updateTranslator follows tokenCounter.addDocument.
func (r *relay) updateTranslator(d *document) *translation.Translator {
	translator := r.request.translator
	translator.Tokens = r.counter.getTokens()
	if d.usage.IsObject() {
		translator.ReasoningTokens = max(readCount(d.usage, "completion_tokens_details.reasoning_tokens"),
			readCount(d.usage, "reasoning_tokens")) // SGLang
	}
	return translator
}

// emitTranslatedEvent takes the event in scratch.document. showsProgress says that it has a token, even without text.
func (r *relay) emitTranslatedEvent(scratch *eventScratch, showsProgress bool) (err error) {
	d := &scratch.document
	if scratch.edited, err = r.updateTranslator(d).AppendEvents(scratch.edited[:0], d.choices.Get("0")); err != nil {
		return &invalidOutputError{err.Error()}
	}
	if len(scratch.edited) > 0 || showsProgress && r.firstToken != 0 {
		r.emitEvent(scratch.edited, true)
	}
	return nil
}

// collectEvent is emitTranslatedEvent for a unary request.
func (r *relay) collectEvent(d *document) error {
	if err := r.updateTranslator(d).AddEvent(d.choices.Get("0")); err != nil {
		return &invalidOutputError{err.Error()}
	}
	return nil
}

func (r *relay) emitTranslatedEnd() error {
	r.request.translator.Tokens = r.getBilledTokens()
	events, err := r.request.translator.AppendStreamEnd(nil)
	if err != nil {
		return &invalidOutputError{err.Error()}
	}
	r.emitEvent(events, false)
	return nil
}

// translateResponse replaces the body, to which d refers.
func (r *relay) translateResponse(d *document) error {
	translator := r.updateTranslator(d)
	translator.Tokens = r.getBilledTokens()
	body, err := translator.AppendResponse(nil, d.choices.Get("0"))
	if err != nil {
		return &invalidOutputError{err.Error()}
	}
	if r.request.collectsEvents && len(body) > r.backend.maxOutputBytes {
		return errOutputTooLarge
	}
	bufferpool.Release(r.body)
	r.body = bytes.Clone(body) // The host would retain the unused capacity too.
	return nil
}
