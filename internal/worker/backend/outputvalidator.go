package backend

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"
	"sync"

	"github.com/floorguard/floorguard/internal/worker/backend/schema"
)

// outputValidator checks a response's choices against the request's schemas.
type outputValidator struct {
	// format is nil if the content has no schema. tools has the strict tools by name.
	format *schema.Validator
	tools  map[string]*schema.Validator
	// prefill is a final assistant message. llama.cpp continues it, and may omit it from a stream.
	prefill string
	// mutex serializes validateChoices, which the parts of a unary request call at once.
	mutex sync.Mutex
}

// validateChoices accepts a nil receiver. It can take schemaTimeout, so it must not run on the event loop.
func (v *outputValidator) validateChoices(c *call, choices map[int64]*collectedChoice) error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	err := c.runSchemaWork(func(ctx context.Context) error {
		for _, choice := range choices {
			if err := v.validateChoice(ctx, choice); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil || errors.Is(err, net.ErrClosed) {
		return err
	}
	return &invalidOutputError{"the model's output " + err.Error()}
}

func (v *outputValidator) validateChoice(ctx context.Context, choice *collectedChoice) error {
	for index, toolCall := range choice.toolCalls {
		isCut := choice.isCut && index == len(choice.toolCalls)-1
		if validator := v.tools[toolCall.Name]; validator != nil && !isCut {
			if err := validator.Validate(ctx, cmp.Or(string(toolCall.Arguments), "{}")); err != nil {
				return err
			}
		}
	}
	if v.format == nil || choice.isCut || len(choice.toolCalls) > 0 {
		return nil
	}
	content := choice.content.String()
	if strings.HasPrefix(content, "<think>") { // llama.cpp leaves it there with a reasoning_format of "none".
		_, content, _ = strings.Cut(content, "</think>")
	}
	if v.prefill != "" && !strings.HasPrefix(content, v.prefill) && v.format.Validate(ctx, v.prefill+content) == nil {
		return nil
	}
	return v.format.Validate(ctx, content)
}
