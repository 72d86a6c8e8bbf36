package translation

import (
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// TemplateArgumentsField has the variables of a server's chat template.
const TemplateArgumentsField = "chat_template_kwargs"

// SGLang matches each stop_regex by backtracking, between two steps of all its requests. These limits keep that
// quadratic in the output's length.
const maxStopRegexCount, maxStopRegexBytes, maxStopRegexChoices = 8, 256, 4

// ThinkingSwitches are the variables that turn reasoning on and off: that of Qwen and GLM, and that of DeepSeek and
// Kimi. A template ignores the other.
var ThinkingSwitches = []string{"enable_thinking", "thinking"}

// AddThinkingSwitch takes the JSON of TemplateArgumentsField, or "", and of a boolean. A stated switch stays.
func AddThinkingSwitch(arguments, value string) string {
	for _, name := range ThinkingSwitches {
		if gjson.Get(arguments, name).Exists() {
			return arguments
		}
	}
	for _, name := range ThinkingSwitches {
		arguments = AddMember(arguments, name, value)
	}
	return arguments
}

// AddMember takes JSON, or "" or null for an empty object. It keeps an existing member, and a value that is no object.
func AddMember(object, name, value string) string {
	if object == "" || object == "null" {
		object = "{}"
	}
	if object[0] != '{' || gjson.Get(object, name).Exists() {
		return object
	}
	rest := strings.TrimLeft(object[1:], jsonSpace)
	if rest != "}" {
		rest = "," + rest
	}
	return `{"` + name + `":` + value + rest
}

// FindTool takes the JSON of a chat's tools, and returns that of the named function, or "".
func FindTool(tools, name string) string {
	for _, tool := range gjson.Parse(tools).ForEach {
		if tool.Get("function.name").Str == name {
			return tool.Raw
		}
	}
	return ""
}

// CheckField takes a top-level field. It refuses what no worker would forward.
func CheckField(name, value string) *FieldError {
	switch name {
	case "encoding_format":
		if strings.HasPrefix(gjson.Parse(value).Str, "bytes") {
			return &FieldError{"encoding_format", `must be "float" or "base64"`}
		}
	case "stop_regex":
		return checkStopRegex(value)
	}
	return nil
}

// checkStopRegex counts characters whatever their role, so it needs no parser of Python's syntax.
func checkStopRegex(patterns string) *FieldError {
	patternCount := 0
	for _, pattern := range gjson.Parse(patterns).ForEach {
		patternCount++
		text := pattern.Str
		repetitionCount := strings.Count(text, "*") + strings.Count(text, "+") + strings.Count(text, "{")
		repeatsGroup := repetitionCount > 0 && strings.LastIndex(text[:strings.IndexAny(text, "*+{")], ")") >= 0
		if patternCount > maxStopRegexCount || len(text) > maxStopRegexBytes || repetitionCount > 1 || repeatsGroup ||
			strings.Count(text, "?")+strings.Count(text, "|") > maxStopRegexChoices {
			return &FieldError{"stop_regex", fmt.Sprintf(`allows %d patterns of %d bytes, each with %d of "?" and "|", `+
				`and one of "*", "+" and "{" before any ")"`, maxStopRegexCount, maxStopRegexBytes, maxStopRegexChoices)}
		}
	}
	return nil
}
