package backend

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

const (
	byteOrderMark = "\uFEFF"
	// maxRecursionDepth keeps the stack of gjson's validation to a few megabytes.
	maxRecursionDepth = 1 << 16
	// usualMemberCount is enough for most requests and the fields that the agent adds.
	usualMemberCount = 10
)

// parseObject returns the JSON object in data, if that is one.
// The result refers to data, which must not change during its use.
func parseObject(data []byte) (object gjson.Result, isObject bool) {
	// gjson validates several times as fast as encoding/json, but does not limit the nesting depth.
	isValid := gjson.ValidBytes
	if len(data) > maxRecursionDepth && bytes.Count(data, []byte{'['})+bytes.Count(data, []byte{'{'}) > maxRecursionDepth {
		isValid = json.Valid
	}
	if !isValid(data) {
		return object, false
	}
	object = gjson.Parse(unsafe.String(unsafe.SliceData(data), len(data)))
	return object, object.IsObject()
}

func encodeJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte{'\n'}), err
}

// jsonObject is the members of an object, with decoded names and undecoded values. Of equal names, the last counts.
type jsonObject []jsonMember

type jsonMember struct{ name, value string }

func listMembers(object gjson.Result) jsonObject {
	members := make(jsonObject, 0, usualMemberCount)
	for key, value := range object.ForEach {
		members = append(members, jsonMember{key.Str, value.Raw})
	}
	return members
}

// getField returns the JSON value of a field, or "".
func (o jsonObject) getField(name string) string {
	for _, member := range slices.Backward(o) {
		if member.name == name {
			return member.value
		}
	}
	return ""
}

// deleteFields removes the named fields in any letter case, because some servers match keys that way.
func (o *jsonObject) deleteFields(names ...string) {
	*o = slices.DeleteFunc(*o, func(member jsonMember) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(member.name, name) })
	})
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

// encodeObject sorts the members, and writes each name once and in its plain spelling.
func (o jsonObject) encodeObject() []byte {
	slices.SortStableFunc(o, func(a, b jsonMember) int { return strings.Compare(a.name, b.name) })
	byteCount := len("{}")
	for _, member := range o {
		byteCount += len(member.name) + len(member.value) + len(`"":,`)
	}
	output := append(make([]byte, 0, byteCount), '{')
	for index, member := range o {
		isLast := index == len(o)-1
		if !isLast && o[index+1].name == member.name {
			continue
		}
		output = append(executionlog.AppendJSONString(output, member.name), ':')
		output = append(output, member.value...)
		if !isLast {
			output = append(output, ',')
		}
	}
	return append(output, '}')
}
