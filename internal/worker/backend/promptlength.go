package backend

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// maxTokensPerByte bounds the tokens of a byte of text: a space can be the three bytes of U+2581.
	maxTokensPerByte = 4
	// maxSpecialTokens bounds the tokens that a tokenizer adds to a text.
	maxSpecialTokens = 16
)

// needsPromptLengthCheck reports whether a prompt above the context would abort the server. llama.cpp refuses
// such a prompt, but does not release the slots that wait to copy it for the other choices.
// It is also true of a streamed list, where the refusal of one prompt would leave the others' output unbilled.
func (r *rewrittenRequest) needsPromptLengthCheck(job *core.Job) bool {
	return r.profile.usesLlamaCppServer() && job.Endpoint != protocol.EndpointEmbeddings &&
		(r.choicesPerPrompt > 1 || job.Stream && job.Size.GetSequences() > 1)
}

// checkPromptLengths blocks, and returns the server's own error for a prompt that does not fit the context of a slot.
// It passes a request for which the server gives no context length, prompt or tokens.
func (b *Backend) checkPromptLengths(c *call) error {
	properties, err := b.fetchForCall(c, b.getPropertiesPath(), nil)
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
	prompts := listPrompts(gjson.Get(aliasString(body), "prompt"))
	if c.job.Stream && len(prompts) > 1 {
		if err := b.checkPromptList(c, prompts); err != nil {
			return err
		}
	}
	for _, prompt := range prompts {
		if prompt[0] == '{' {
			prompt = getLastMember(gjson.Parse(prompt), "prompt_string").Raw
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

// checkPromptList blocks, and fails if the server would refuse a prompt for another reason than its length.
func (b *Backend) checkPromptList(c *call, prompts []string) error {
	models, err := b.fetchForCall(c, "/v1/models", nil)
	if err != nil {
		return err
	}
	vocabularySize := int64(math.MaxInt32)
	if sizes := gjson.GetBytes(models, "data.#.meta.n_vocab").Array(); len(sizes) == 1 {
		vocabularySize = sizes[0].Int()
	}
	for index, prompt := range prompts {
		if !isValidPrompt(gjson.Parse(prompt), vocabularySize) {
			const format = `{"message":"element %d of \"prompt\" must be a string, or a list with token IDs from 0 to %d"}`
			return &serverError{status: http.StatusBadRequest, body: fmt.Appendf(nil, format, index, vocabularySize-1)}
		}
	}
	// The server's JSON parser is stricter than the gateway's: it refuses an unpaired surrogate, for example.
	model, _ := encodeJSON(b.getServerModel()) // A string always encodes.
	body := fmt.Appendf(nil, `{"model":%s,"content":"","prompt":[%s]}`, model, strings.Join(prompts, ","))
	result, err := b.fetchReplyForCall(c, "/tokenize", body)
	if err == nil && bytes.Contains(result.body, []byte("json.exception")) {
		return &serverError{status: http.StatusBadRequest, body: result.body}
	}
	return err
}

// isValidPrompt takes an element of a list of prompts: a text, an object with one, or a list of token IDs and texts.
func isValidPrompt(prompt gjson.Result, vocabularySize int64) (hasTokenID bool) {
	if prompt.IsObject() {
		// A server with a multimodal model accepts no list, and any other no media.
		return getLastMember(prompt, "prompt_string").Type == gjson.String &&
			!getLastMember(prompt, "multimodal_data").Exists()
	} else if !prompt.IsArray() {
		return prompt.Type == gjson.String
	}
	for _, element := range prompt.ForEach {
		if element.Type == gjson.String {
			continue
		}
		if id, err := strconv.ParseInt(element.Raw, 10, 32); err != nil || id < 0 || id >= vocabularySize {
			return false
		}
		hasTokenID = true
	}
	return hasTokenID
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

// fetchForCall is fetchReplyForCall, and returns no body unless the status is 200.
func (b *Backend) fetchForCall(c *call, path string, body []byte) ([]byte, error) {
	result, err := b.fetchReplyForCall(c, path, body)
	if result.status != http.StatusOK {
		return nil, err
	}
	return result.body, err
}

// fetchReplyForCall blocks. It uses the call's exchange, so a cancellation ends it.
func (b *Backend) fetchReplyForCall(c *call, path string, body []byte) (reply, error) {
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
		return reply{}, &serverError{status: http.StatusBadRequest, body: []byte(refusal)}
	case err != nil:
		return reply{}, err
	}
	return reply{handler.head.Status, response}, nil
}
