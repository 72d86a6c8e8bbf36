package backend

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

const (
	byteOrderMark = "\uFEFF"
	// maxJSONDepth is that of encoding/json.
	maxJSONDepth = 10000
	// usualMemberCount is enough for most requests and the fields that the agent adds.
	usualMemberCount = 10
)

// scanObject reports whether data is a JSON object, and passes each member's decoded name, key and value to visit.
// They refer to data, which must not change during their use.
func scanObject(data []byte, visit func(name, key, value string)) (isObject bool) {
	return jsonscan.ScanObject(aliasString(data), maxJSONDepth, func(key, value string) {
		name := key[1 : len(key)-1]
		if strings.IndexByte(name, '\\') >= 0 {
			name = gjson.Parse(key).Str
		}
		visit(name, key, value)
	}) == nil
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func encodeJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte{'\n'}), err
}

// jsonObject is the members of an object, with decoded names and undecoded values. No name is repeated.
type jsonObject []jsonMember

type jsonMember struct{ name, value string }

// parseObject returns the members of a JSON object that the worker has encoded. They refer to data.
func parseObject(data []byte) (members jsonObject) {
	scanObject(data, func(name, _, value string) { members.setField(name, value) })
	return members
}

// getField returns the JSON value of a field, or "".
func (o jsonObject) getField(name string) string {
	for _, member := range o {
		if member.name == name {
			return member.value
		}
	}
	return ""
}

func (o *jsonObject) deleteFields(names ...string) {
	*o = slices.DeleteFunc(*o, func(member jsonMember) bool { return slices.Contains(names, member.name) })
}

func (o *jsonObject) setField(name, value string) {
	o.deleteFields(name)
	*o = append(*o, jsonMember{name, value})
}

// enableOption sets a boolean field, and reports whether the tenant had not set it.
func (o *jsonObject) enableOption(name string) (wasDisabled bool) {
	wasDisabled = o.getField(name) != "true"
	o.setField(name, "true")
	return wasDisabled
}

// hasValue reports whether any of the named fields is present and not null, false, 0 or [].
func (o jsonObject) hasValue(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return !slices.Contains([]string{"", "null", "false", "0", "[]"}, o.getField(name))
	})
}

// hasString reports whether the named field is text, or a list with it.
func (o jsonObject) hasString(name, text string) bool {
	for _, element := range gjson.Parse(o.getField(name)).ForEach {
		if element.Str == text {
			return true
		}
	}
	return false
}

// encodeObject sorts the members, and writes each name once and in its plain spelling.
func (o jsonObject) encodeObject() []byte {
	slices.SortStableFunc(o, func(a, b jsonMember) int { return strings.Compare(a.name, b.name) })
	byteCount := len("{}")
	for _, member := range o {
		byteCount += len(member.name) + len(member.value) + len(`"":,`)
	}
	output := append(bufferpool.Grow(nil, byteCount), '{')
	for index, member := range o {
		output = append(jsonencode.AppendString(output, member.name), ':')
		output = appendInSteps(output, member.value)
		if index < len(o)-1 {
			output = append(output, ',')
		}
	}
	return append(output, '}')
}
