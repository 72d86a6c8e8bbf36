package jsonscan

import "strings"

// Value is the text of one valid JSON value without space around it, or "" for an absent one. Its methods search with a
// Cursor, so they pass long strings at the speed of memory, and copy none.
type Value string

// IsNull reports whether v is null or absent.
func (v Value) IsNull() bool { return v == "" || v == "null" }

// IsString reports whether v is a string.
func (v Value) IsString() bool { return strings.HasPrefix(string(v), `"`) }

// IsArray reports whether v is an array.
func (v Value) IsArray() bool { return strings.HasPrefix(string(v), "[") }

// IsObject reports whether v is an object.
func (v Value) IsObject() bool { return strings.HasPrefix(string(v), "{") }

// DecodeText returns the decoded text if v is a string, or else "".
func (v Value) DecodeText() string {
	if !v.IsString() {
		return ""
	}
	cursor := Cursor{Text: string(v)}
	return cursor.ReadText()
}

// Get returns the first member with that name, if v is an object that has one.
func (v Value) Get(name string) Value {
	if !v.IsObject() {
		return ""
	}
	cursor := Cursor{Text: string(v), Offset: 1}
	for ; cursor.NextItem(); cursor.SkipValue() {
		if key, _ := cursor.ReadKey(); key == name {
			return Value(cursor.ReadValue())
		}
	}
	return ""
}

// Members iterates over the decoded keys and the values, if v is an object.
func (v Value) Members(yield func(key string, member Value) bool) {
	for cursor := (Cursor{Text: string(v), Offset: 1}); v.IsObject() && cursor.NextItem(); {
		if key, _ := cursor.ReadKey(); !yield(key, Value(cursor.ReadValue())) {
			return
		}
	}
}

// Elements iterates over the elements, if v is an array.
func (v Value) Elements(yield func(element Value) bool) {
	for cursor := (Cursor{Text: string(v), Offset: 1}); v.IsArray() && cursor.NextItem(); {
		if !yield(Value(cursor.ReadValue())) {
			return
		}
	}
}
