package jsonscan

import (
	"math/bits"
	"strings"

	"github.com/tidwall/gjson"
)

// Cursor reads valid JSON in one pass, without allocation. gjson's iterators scan a value again at each level
// of nesting, and copy every string that has an escape sequence.
type Cursor struct {
	Text   string
	Offset int
}

// Peek moves to the next value, key or closing bracket, and returns its first byte.
func (c *Cursor) Peek() byte {
	for ; ; c.Offset++ {
		if character := c.Text[c.Offset]; character > ' ' && character != ',' && character != ':' {
			return character
		}
	}
}

// Enter moves into the object or array at the cursor.
func (c *Cursor) Enter() {
	c.Peek()
	c.Offset++
}

// NextItem reports whether the current object or array has another item. If not, it moves past the closing bracket.
func (c *Cursor) NextItem() bool {
	if character := c.Peek(); character != '}' && character != ']' {
		return true
	}
	c.Offset++
	return false
}

// ReadString moves past the string at the cursor, and returns what lies between its quotes.
func (c *Cursor) ReadString() string {
	text, _ := c.readString()
	return text
}

// readString is ReadString. isPlain, if true, says that the string has no escape sequence.
func (c *Cursor) readString() (text string, isPlain bool) {
	const shortBytes = 2 * wordBytes // Most keys and labels end within them, and then cost no call.
	start := c.Offset + 1
	for offset := start; offset < start+shortBytes && offset+wordBytes <= len(c.Text); offset += wordBytes {
		word := loadWord(c.Text, offset)
		quotes, backslashes := word^'"'*lowBits, word^'\\'*lowBits
		if found := ((quotes-lowBits)&^quotes | (backslashes-lowBits)&^backslashes) & highBits; found != 0 {
			if end := offset + bits.TrailingZeros64(found)/8; c.Text[end] == '"' {
				c.Offset = end + 1
				return c.Text[start:end], true
			}
			break
		}
	}
	for end := start; ; end++ {
		end += strings.IndexByte(c.Text[end:], '"')
		backslashCount := 0
		for c.Text[end-backslashCount-1] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			c.Offset = end + 1
			return c.Text[start:end], false
		}
	}
}

// ReadKey moves past the key at the cursor, and returns it decoded.
func (c *Cursor) ReadKey() (key string, isEscaped bool) {
	start := c.Offset
	key, isPlain := c.readString()
	if isPlain || strings.IndexByte(key, '\\') < 0 {
		return key, false
	}
	return gjson.Parse(c.Text[start:c.Offset]).Str, true
}

// ReadText moves past the next value, and returns it decoded if it is a string, or else "".
func (c *Cursor) ReadText() string {
	if c.Peek() != '"' {
		c.SkipValue()
		return ""
	}
	text, _ := c.ReadKey()
	return text
}

// SkipValue moves past the next value, which must lie within an object or array.
func (c *Cursor) SkipValue() {
	switch c.Peek() {
	case '"':
		c.ReadString()
	case '{', '[':
		c.Enter()
		if first := c.Peek(); first == '-' || isDigit(first) {
			c.skipNumbers()
		}
		for c.NextItem() {
			c.SkipValue()
		}
	default:
		for !endsLiteral(c.Text[c.Offset]) {
			c.Offset++
		}
	}
}

// skipNumbers moves within an array, up to its end or to a point before its next string, array or object.
func (c *Cursor) skipNumbers() {
	const stepBytes = 2 << 10 // It bounds the searches that find nothing near.
	for isPlain := true; isPlain; {
		step := c.Text[c.Offset:min(c.Offset+stepBytes, len(c.Text))]
		for _, delimiter := range []byte(`]"[{`) {
			if index := strings.IndexByte(step, delimiter); index >= 0 {
				step, isPlain = step[:index], false
			}
		}
		c.Offset += len(step)
	}
}

// ReadValue is SkipValue, and returns the value's JSON.
func (c *Cursor) ReadValue() string {
	c.Peek()
	start := c.Offset
	c.SkipValue()
	return c.Text[start:c.Offset]
}

func endsLiteral(character byte) bool {
	return character <= ' ' || character == ',' || character == '}' || character == ']'
}
