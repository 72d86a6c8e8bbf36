package backend

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/backend/schema"
)

// outputValidator collects a response's choices, and checks them against the request's schemas. Its methods accept a
// nil receiver.
type outputValidator struct {
	// format is nil if the content has no schema. tools has the strict tools by name.
	format *schema.Validator
	tools  map[string]*schema.Validator
	// prefill is a final assistant message. llama.cpp continues it, and may omit it from a stream.
	prefill string
	// mutex serializes validateChoices, which the parts of a unary request call at once.
	mutex   sync.Mutex
	choices map[int64]*collectedChoice
}

type collectedChoice struct {
	content   strings.Builder
	toolCalls map[int64]*collectedToolCall
	isCut     bool
}

type collectedToolCall struct{ name, arguments strings.Builder }

// addChoices takes those of a unary response or of an event.
func (v *outputValidator) addChoices(choices gjson.Result) {
	if v == nil {
		return
	}
	if v.choices == nil {
		v.choices = map[int64]*collectedChoice{}
	}
	for _, source := range choices.ForEach {
		index := source.Get("index").Int()
		if v.choices[index] == nil {
			v.choices[index] = &collectedChoice{toolCalls: map[int64]*collectedToolCall{}}
		}
		choice, message := v.choices[index], source.Get("delta")
		isEvent := message.Exists()
		if !isEvent {
			message = source.Get("message")
		}
		choice.isCut = choice.isCut || source.Get("finish_reason").Str == "length"
		if v.format != nil {
			choice.content.WriteString(source.Get("text").Str + message.Get("content").Str)
		}
		for position, toolCall := range message.Get("tool_calls").Array() {
			if isEvent {
				choice.addToolCall(toolCall.Get("index").Int(), toolCall.Get("function"))
			} else {
				choice.addToolCall(int64(position), toolCall.Get("function"))
			}
		}
	}
}

func (c *collectedChoice) addToolCall(index int64, function gjson.Result) {
	if c.toolCalls[index] == nil {
		c.toolCalls[index] = new(collectedToolCall)
	}
	c.toolCalls[index].name.WriteString(function.Get("name").Str)
	c.toolCalls[index].arguments.WriteString(function.Get("arguments").Str)
}

// validateChoices checks lastChoices, and those added since its last call. It can take schemaTimeout, so it must not
// run on the event loop.
func (v *outputValidator) validateChoices(c *call, lastChoices gjson.Result) error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.addChoices(lastChoices)
	err := c.runSchemaWork(func(ctx context.Context) error {
		for _, choice := range v.choices {
			if err := v.validateChoice(ctx, choice); err != nil {
				return err
			}
		}
		return nil
	})
	clear(v.choices)
	if err == nil || errors.Is(err, net.ErrClosed) {
		return err
	}
	return &invalidOutputError{"the model's output " + err.Error()}
}

func (v *outputValidator) validateChoice(ctx context.Context, choice *collectedChoice) error {
	for index, toolCall := range choice.toolCalls {
		isCut := choice.isCut && choice.toolCalls[index+1] == nil
		if validator := v.tools[toolCall.name.String()]; validator != nil && !isCut {
			if err := validator.Validate(ctx, toolCall.arguments.String()); err != nil {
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
