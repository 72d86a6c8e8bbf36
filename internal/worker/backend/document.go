package backend

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/tidwall/gjson"
)

// document is a unary response or one event. Its members are located in one pass and not decoded.
type document struct {
	object                        string
	members                       []documentMember
	choices, data, usage, timings gjson.Result
	// isPromptProgress marks an event with which llama.cpp reports a batch of the prompt.
	isPromptProgress bool
	// isEdited says that editChoices has replaced the parsed data by a copy.
	isEdited bool
}

// documentMember has a decoded name, and the JSON of its key and value.
type documentMember struct{ name, key, value string }

// parseDocument is document.parse into a new document.
func parseDocument(data []byte) (d document, err error) {
	err = d.parse(data)
	return d, err
}

// parse requires a JSON object that reports no error. The document then refers to data.
func (d *document) parse(data []byte) error {
	*d = document{object: aliasString(bytes.TrimSpace(data)), members: d.members[:0]}
	if d.members == nil {
		d.members = make([]documentMember, 0, usualMemberCount)
	}
	isError := false
	isObject := scanObject(data, func(name, key, value string) {
		d.members = append(d.members, documentMember{name, key, value})
		switch name {
		case "choices":
			d.choices = gjson.Parse(value)
		case "data":
			d.data = gjson.Parse(value)
		case "usage":
			d.usage = gjson.Parse(value)
		case "timings":
			d.timings = gjson.Parse(value)
		case "prompt_progress":
			d.isPromptProgress = true
		case "error":
			isError = isError || value != "null"
		case "object":
			isError = isError || gjson.Parse(value).Str == "error"
		}
	})
	if !isObject {
		return errors.New("the server's output is not a JSON object")
	}
	if isError {
		return parseEmbeddedError(data)
	}
	return nil
}

// isOllamaToolCall reports a unary response that has a finish_reason even if Ollama aborted the generation.
func (d *document) isOllamaToolCall() bool {
	return d.choices.Get("0.finish_reason").Str == "tool_calls" &&
		gjson.Get(d.object, "system_fingerprint").Str == "fp_ollama"
}

// choiceEdit replaces the JSON at path in the choice at position.
type choiceEdit struct {
	position    int64
	path, value string
}

// editChoices takes at most one edit for each choice, in their order.
func (d *document) editChoices(changes []choiceEdit) {
	if len(changes) == 0 {
		return
	}
	var choices []string
	for position, choice := range d.choices.ForEach {
		text := choice.Raw
		if len(changes) > 0 && changes[0].position == position.Int() {
			text, changes = string(replaceValue(text, gjson.Get(text, changes[0].path), changes[0].value)), changes[1:]
		}
		choices = append(choices, text)
	}
	_ = d.parse(d.appendEdited(nil, edits{choices: "[" + strings.Join(choices, ",") + "]"})) // It has parsed before.
	d.isEdited = true
}

// edits are changes to the members of a document. model, usage and choices are JSON values, or "" for no change.
type edits struct {
	model, usage, choices                                   string
	dropUsage, dropTimings, dropVerbose, dropPromptProgress bool
}

func (d *document) appendEdited(output []byte, changes edits) []byte {
	if changes == (edits{}) {
		return append(output, d.object...)
	}
	output = append(output, '{')
	separator := ""
	for _, member := range d.members {
		switch {
		case member.name == "usage" && changes.dropUsage, member.name == "timings" && changes.dropTimings,
			member.name == "prompt_progress" && changes.dropPromptProgress,
			member.name == "__verbose" && changes.dropVerbose:
			continue
		case member.name == "usage":
			member.value = cmp.Or(changes.usage, member.value)
		case member.name == "choices":
			member.value = cmp.Or(changes.choices, member.value)
		case member.name == "model":
			member.value = cmp.Or(changes.model, member.value)
		}
		output = append(append(output, separator...), member.key...)
		output = appendInSteps(append(output, ':'), member.value)
		separator = ","
	}
	return append(output, '}')
}
