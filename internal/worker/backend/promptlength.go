package backend

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxTokensPerByte bounds the tokens of a byte of text: a space can be the three bytes of U+2581.
	maxTokensPerByte = 4
	// maxSpecialTokens bounds the tokens that a tokenizer adds to a text.
	maxSpecialTokens = 16
)

// needsPromptLengthCheck reports whether a prompt above the context would abort the server. llama.cpp refuses
// such a prompt, but does not release the slots that wait to copy it for the other choices.
func (r *rewrittenRequest) needsPromptLengthCheck(endpoint protocol.Endpoint) bool {
	return r.profile.usesLlamaCppServer() && r.choicesPerPrompt > 1 && endpoint != protocol.EndpointEmbeddings
}

// checkPromptLengths blocks, and returns the server's own error for a prompt that does not fit the context of a slot.
// It passes a request for which the server gives no context length, prompt or tokens.
func (b *Backend) checkPromptLengths(c *call) error {
	properties, err := b.fetchForCall(c, "/props?model="+url.QueryEscape(b.getServerModel()), nil)
	contextTokens := int(gjson.GetBytes(properties, "default_generation_settings.n_ctx").Int())
	if err != nil || contextTokens <= 0 {
		return err
	}
	body := c.request.body
	if c.job.Endpoint == protocol.EndpointChatCompletions {
		if body, err = b.fetchForCall(c, "/apply-template", body); err != nil {
			return err
		}
	}
	model, _ := encodeJSON(b.getServerModel()) // A string always encodes.
	for _, prompt := range listPrompts(gjson.Get(aliasString(body), "prompt")) {
		if prompt[0] == '{' {
			prompt = gjson.Get(prompt, "prompt_string").Raw
		}
		if prompt == "" || len(prompt)*maxTokensPerByte+maxSpecialTokens < contextTokens {
			continue
		}
		tokens, err := b.fetchForCall(c, "/tokenize",
			fmt.Appendf(nil, `{"model":%s,"add_special":true,"parse_special":true,"content":%s}`, model, prompt))
		if err != nil {
			return err
		}
		if tokenCount := bytes.Count(tokens, []byte{','}) + 1; tokenCount >= contextTokens {
			const format = `{"type":"exceed_context_size_error",` +
				`"message":"request (%d tokens) exceeds the available context size (%d tokens), try increasing it"}`
			return &serverError{status: http.StatusBadRequest, body: fmt.Appendf(nil, format, tokenCount, contextTokens)}
		}
	}
	return nil
}

// listPrompts returns the JSON value of each prompt in a request's "prompt". A list with a token ID is one prompt.
func listPrompts(value gjson.Result) (prompts []string) {
	if !value.Exists() {
		return nil
	} else if !value.IsArray() {
		return []string{value.Raw}
	}
	for _, element := range value.ForEach {
		if element.Type == gjson.Number {
			return []string{value.Raw}
		}
		prompts = append(prompts, element.Raw)
	}
	return prompts
}

// fetchForCall blocks, and returns no body unless the status is 200. It uses the call's exchange, so a
// cancellation ends it.
func (b *Backend) fetchForCall(c *call, path string, body []byte) ([]byte, error) {
	// A template adds to a prompt, and a token ID has more bytes than its text.
	maxBytes := maxReplyBytes + 2*len(body)
	var response []byte
	handler := &waitingHandler{ended: make(chan error, 1), handleBody: func(data []byte) error {
		if response = append(response, data...); len(response) > maxBytes {
			return errOutputTooLarge
		}
		return nil
	}}
	b.client.sendMessage(&c.exchange, &message{path: path, header: probeHeader, body: body}, handler)
	switch err := <-handler.ended; {
	case errors.Is(err, errOutputTooLarge):
		const refusal = `{"type":"exceed_context_size_error","message":"the prompt exceeds the available context size"}`
		return nil, &serverError{status: http.StatusBadRequest, body: []byte(refusal)}
	case err != nil || handler.status != http.StatusOK:
		return nil, err
	}
	return response, nil
}
