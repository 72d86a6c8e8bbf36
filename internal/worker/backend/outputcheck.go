package backend

import (
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/translation"
)

// The checks in this file compare an output with its request before it is translated, so they cover every API.

// outputRules are what a request with tools demands of each choice.
type outputRules struct {
	// requiredTool, unless empty, is the only tool that may be called.
	requiredTool                              string
	forbidsCalls, requiresCall, allowsOneCall bool
	// tokenLimit is that of one choice, or 0 for none.
	tokenLimit int64
}

// readOutputRules takes the tenant's fields, before adaptFields. It leaves tokenLimit to the caller.
func (o jsonObject) readOutputRules() outputRules {
	choice := gjson.Parse(o.getField("tool_choice"))
	name := strings.Clone(choice.Get("function.name").Str)
	return outputRules{
		requiredTool: name,
		forbidsCalls: choice.Str == "none",
		// A stop string may end the output before the call, and not every server reports that.
		requiresCall:  (name != "" || choice.Str == "required") && !o.hasValue("stop", "stop_regex", "stop_token_ids"),
		allowsOneCall: o.getField("parallel_tool_calls") == "false",
	}
}

// collectedChoice is a choice so far. content is collected only for a schema.
type collectedChoice struct {
	content   strings.Builder
	toolCalls translation.ToolCalls
	isCut     bool
}

// heldEvent is an event whose finish_reason depends on token counts that follow it.
type heldEvent struct {
	data    []byte
	summary documentSummary
}

func (r *rewrittenRequest) needsOutputCheck() bool { return r.hasTools || r.validator != nil }

// collectChoices takes a unary response or an event. It fails at a call that tool_choice forbids, so that no client
// gets that, and removes the calls after an only one. hasEndedWithCalls says that a choice has the finish_reason
// "tool_calls".
func (r *relay) collectChoices(d *document) (hasEndedWithCalls bool, err error) {
	if !r.request.needsOutputCheck() {
		return false, nil
	}
	if r.choices == nil {
		r.choices = map[int64]*collectedChoice{}
	}
	var changes []choiceEdit
	for position, source := range d.choices.ForEach {
		var index int64
		var finishReason, text, messageField string
		var message gjson.Result
		for key, value := range source.ForEach {
			switch key.Str {
			case "index":
				index = value.Int()
			case "finish_reason":
				finishReason = value.Str
			case "text":
				text = value.Str
			case "delta", "message":
				message, messageField = value, key.Str
			}
		}
		if r.choices[index] == nil {
			r.choices[index] = new(collectedChoice)
		}
		choice := r.choices[index]
		choice.isCut = choice.isCut || finishReason == "length" || finishReason == "content_filter"
		hasEndedWithCalls = hasEndedWithCalls || finishReason == "tool_calls"
		if v := r.request.validator; v != nil && v.format != nil {
			choice.content.WriteString(text + message.Get("content").Str)
		}
		kept, err := r.request.rules.addToolCalls(&choice.toolCalls, message.Get("tool_calls"), messageField == "delta")
		if err != nil {
			return false, err
		} else if kept != "" {
			changes = append(changes, choiceEdit{position.Int(), messageField + ".tool_calls", kept})
		}
	}
	d.editChoices(changes)
	return hasEndedWithCalls, nil
}

// addToolCalls returns the JSON of the elements to keep, or "" for all.
func (o *outputRules) addToolCalls(calls *translation.ToolCalls, elements gjson.Result, isDelta bool) (string, error) {
	var kept []string
	hasSurplus := false
	for _, element := range elements.ForEach {
		if !element.IsObject() {
			continue
		}
		index := calls.AddElement(element, isDelta)
		switch name := (*calls)[index].Name; {
		case o.forbidsCalls:
			return "", &invalidOutputError{`the model called a tool, although "tool_choice" is "none"`}
		case o.allowsOneCall && index > 0:
			hasSurplus = true // With most templates, llama.cpp and Ollama cannot stop after one call.
		case o.requiredTool != "" && name != "" && name != o.requiredTool:
			return "", &invalidOutputError{`the model called another tool than the one in "tool_choice"`}
		case o.allowsOneCall:
			kept = append(kept, element.Raw)
		}
	}
	if !hasSurplus {
		return "", nil
	}
	return "[" + strings.Join(kept, ",") + "]", nil
}

// correctFinishReasons gives "length" to each choice whose calls the token limit or the context has cut. vLLM, SGLang
// and Ollama can replace that by "tool_calls".
func (r *relay) correctFinishReasons(d *document) {
	var changes []choiceEdit
	for position, source := range d.choices.ForEach {
		if index := source.Get("index").Int(); source.Get("finish_reason").Str == "tool_calls" && r.hasCutCalls(index) {
			r.choices[index].isCut = true
			changes = append(changes, choiceEdit{position.Int(), "finish_reason", `"length"`})
		}
	}
	d.editChoices(changes)
}

func (r *relay) hasCutCalls(index int64) bool {
	choice, limit := r.choices[index], r.request.rules.tokenLimit
	if choice == nil || r.request.profile.isLlamaCpp {
		return false
	}
	if limit == 0 {
		return len(choice.toolCalls) > 0 && choice.toolCalls[len(choice.toolCalls)-1].IsTruncated()
	}
	tokenCount := max(r.counter.sequences.getValue(index).tokens, r.counter.completion/r.counter.choiceCount)
	if len(choice.toolCalls) > 0 && r.counter.choiceCount > 1 && !r.request.isStream {
		// The usage is a total, so truncated arguments are the only sign of one choice's cut.
		return tokenCount >= limit || choice.toolCalls[len(choice.toolCalls)-1].IsTruncated()
	}
	return tokenCount >= limit
}

// awaitsTokenCounts reports whether hasCutCalls lacks the count of the latest event's choice.
func (r *relay) awaitsTokenCounts() bool {
	return r.request.rules.tokenLimit != 0 && r.counter.sequences.getValue(r.counter.latestIndex).isEstimated
}

// releaseHeldEvent forwards the held event, if there is one.
func (r *relay) releaseHeldEvent() error {
	held := r.heldEvent
	if held == nil {
		return nil
	}
	r.heldEvent = nil
	scratch := new(eventScratch)
	_ = scratch.document.parse(held.data) // It has parsed before.
	r.correctFinishReasons(&scratch.document)
	return r.forwardEvent(scratch, held.summary)
}

// checkChoices takes a finished output. With a validator it must not run on the event loop.
func (r *relay) checkChoices() error {
	for _, choice := range r.choices {
		if r.request.rules.allowsOneCall && len(choice.toolCalls) > 1 {
			choice.toolCalls, choice.isCut = choice.toolCalls[:1], false
		}
		if r.request.rules.requiresCall && len(choice.toolCalls) == 0 && !choice.isCut {
			return &invalidOutputError{`the model called no tool, although "tool_choice" requires a call`}
		}
	}
	return r.request.validator.validateChoices(r.call, r.choices)
}
