package backend

import (
	"cmp"
	"errors"

	"github.com/tidwall/gjson"
)

// document is a unary response or one event. Its members are located in one pass and not decoded.
type document struct {
	object, choices, usage, timings gjson.Result
	// isPromptProgress marks an event with which llama.cpp reports a batch of the prompt.
	isPromptProgress bool
}

// parseDocument requires a JSON object that reports no error. The result refers to data.
func parseDocument(data []byte) (d document, err error) {
	var isObject bool
	d.object, isObject = parseObject(data)
	if !isObject {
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
		return d, parseEmbeddedError(data)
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
