package translation

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"
)

const jsonSpace = " \t\r\n"

// ToolCall is one call of a chat's choice, so far.
type ToolCall struct {
	ID, Name string
	// Arguments have no white space around their JSON value.
	Arguments []byte

	// streamIndex is the "index" of the call's deltas.
	streamIndex int64
	// depth is the count of open objects and arrays, and isClosed says that the outermost has ended.
	depth                           int
	isInString, isEscaped, isClosed bool
}

// IsTruncated reports whether the arguments end within an object or an array.
func (c *ToolCall) IsTruncated() bool { return c.depth > 0 }

func (c *ToolCall) addArguments(text string) {
	for _, character := range []byte(text) {
		switch {
		case c.isEscaped:
			c.isEscaped = false
		case c.isInString:
			c.isEscaped, c.isInString = character == '\\', character != '"'
		case character == '"':
			c.isInString = true
		case c.isClosed || len(c.Arguments) == 0:
			if strings.IndexByte(jsonSpace, character) >= 0 {
				continue
			}
			fallthrough
		default:
			if character == '{' || character == '[' {
				c.depth++
			} else if c.depth > 0 && (character == '}' || character == ']') {
				c.depth--
				c.isClosed = c.isClosed || c.depth == 0
			}
		}
		c.Arguments = append(c.Arguments, character)
	}
}

// isRepeatedBy takes a delta that names the call again after its arguments.
func (c *ToolCall) isRepeatedBy(id, arguments string) bool {
	if id == "" {
		return arguments == ""
	}
	return id == c.ID && (arguments == "" || arguments == string(c.Arguments))
}

// ToolCalls joins the calls of a unary choice, or the deltas of a streamed one, in the order of their starts.
type ToolCalls []*ToolCall

// AddElement takes an element of "tool_calls", and returns the index of its call.
func (calls *ToolCalls) AddElement(element gjson.Result, isDelta bool) int {
	id, function, streamIndex := element.Get("id").Str, element.Get("function"), element.Get("index").Int()
	name, value := function.Get("name").Str, function.Get("arguments")
	arguments := value.Str
	if value.IsObject() {
		arguments = value.Raw
	}
	index := len(*calls) - 1
	for index >= 0 && (!isDelta || (*calls)[index].streamIndex != streamIndex) {
		index--
	}
	if index >= 0 && name != "" {
		// vLLM repeats a call's ID and name in its last delta, and Ollama may give each call the index 0.
		switch earlier := (*calls)[index]; {
		case earlier.isClosed && name == earlier.Name && earlier.isRepeatedBy(id, strings.Trim(arguments, jsonSpace)):
			return index
		case earlier.isClosed, len(earlier.Arguments) == 0 && earlier.Name != "" && earlier.Name != name:
			index = -1
		}
	}
	if index < 0 {
		index, *calls = len(*calls), append(*calls, &ToolCall{streamIndex: streamIndex})
	}
	call := (*calls)[index]
	call.ID, call.Name = cmp.Or(call.ID, strings.Clone(id)), cmp.Or(call.Name, strings.Clone(name))
	call.addArguments(arguments)
	return index
}
