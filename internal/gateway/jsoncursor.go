package gateway

import (
	"strings"

	"github.com/tidwall/gjson"
)

// jsonCursor reads valid JSON in one pass, without allocation. gjson's iterators scan a value again at each level
// of nesting, and copy every string that has an escape sequence.
type jsonCursor struct {
	text   string
	offset int
	// multibyteTokens is protocol.RequestSize.MultibyteTokens of the text that countTokens has passed.
	multibyteTokens int
}

// peek moves to the next value, key or closing bracket, and returns its first byte.
func (c *jsonCursor) peek() byte {
	for ; ; c.offset++ {
		if character := c.text[c.offset]; character > ' ' && character != ',' && character != ':' {
			return character
		}
	}
}

// enter moves into the object or array at the cursor.
func (c *jsonCursor) enter() {
	c.peek()
	c.offset++
}

// nextItem reports whether the current object or array has another item. If not, it moves past the closing bracket.
func (c *jsonCursor) nextItem() bool {
	if character := c.peek(); character != '}' && character != ']' {
		return true
	}
	c.offset++
	return false
}

// readString moves past the string at the cursor, and returns what lies between its quotes.
func (c *jsonCursor) readString() string {
	start := c.offset + 1
	for end := start; ; end++ {
		end += strings.IndexByte(c.text[end:], '"')
		backslashCount := 0
		for c.text[end-backslashCount-1] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			c.offset = end + 1
			return c.text[start:end]
		}
	}
}

// readKey moves past the key at the cursor, and returns it decoded.
func (c *jsonCursor) readKey() (key string, isEscaped bool) {
	start := c.offset
	key = c.readString()
	if strings.IndexByte(key, '\\') < 0 {
		return key, false
	}
	return gjson.Parse(c.text[start:c.offset]).Str, true
}

// skipValue moves past the next value, which must lie within an object or array.
func (c *jsonCursor) skipValue() {
	switch c.peek() {
	case '"':
		c.readString()
	case '{', '[':
		for c.enter(); c.nextItem(); {
			c.skipValue()
		}
	default:
		for !endsLiteral(c.text[c.offset]) {
			c.offset++
		}
	}
}

func endsLiteral(character byte) bool {
	return character <= ' ' || character == ',' || character == '}' || character == ']'
}
