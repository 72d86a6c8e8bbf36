// Package schema enforces tenants' JSON schemas on llama.cpp and Ollama. Their conversion of a schema to a grammar
// ignores some keywords, misreads others, and crashes on many inputs. So a server gets a copy of the schema in a
// subset that it handles, and a Validator checks the finished output against the original.
package schema

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// These limits apply to the schemas of one request together.
const (
	maxBytes = 1 << 20
	// maxValues bounds the JSON values, and maxSubschemas the objects and booleans among them.
	maxValues     = 50_000
	maxSubschemas = 10_000
	// maxTotalPathBytes bounds the paths of all values. The library compares those of all pairs of subschemas.
	maxTotalPathBytes = 2 << 20
	// maxReferencedValues bounds a schema's values times its different references, for each of which a server copies it.
	maxReferencedValues = 1_000_000
)

const (
	// maxDepth bounds the nesting of a schema's JSON, of its references and of an output.
	maxDepth = 128
	// maxPathBytes bounds the names from the root to a value together. Rules and subschemas are named by that path.
	maxPathBytes = 1024
	// maxNumberBytes and maxExponentDigits bound the cost of exact arithmetic.
	maxNumberBytes    = 400
	maxExponentDigits = 3
)

var errTimeout = errors.New("the schema takes too long to compile")

// Compiler takes the schemas of one request.
type Compiler struct {
	// AllowsSlowConversion says that a slow conversion of the copies holds no slot that a contract needs.
	AllowsSlowConversion bool

	ctx                                                                    context.Context
	byteCount, valueCount, subschemaCount, referencedCount, totalPathBytes int
	// copiedCount counts the subschemas of all copies, and repetitionCount the sum of their lengths and counts.
	copiedCount, repetitionCount int
	// grammarBytes is an upper bound of the length of their grammars. propertyCost is as in maxPropertyCost.
	grammarBytes, propertyCost int
}

// NewCompiler returns a Compiler whose methods fail once ctx is done.
func NewCompiler(ctx context.Context) *Compiler { return &Compiler{ctx: ctx} }

// Schema is a tenant's schema that is within the limits.
type Schema struct {
	compiler *Compiler
	root     *node
}

// node is a JSON value that keeps the order of its members, which is that of the output's properties.
type node struct {
	gjson.Result
	names    []string
	members  map[string]*node
	elements []*node
}

// getMember returns nil if n is nil or lacks the member.
func (n *node) getMember(name string) *node {
	if n == nil {
		return nil
	}
	return n.members[name]
}

// getValue returns a zero result if n is nil or lacks the member.
func (n *node) getValue(name string) gjson.Result {
	if member := n.getMember(name); member != nil {
		return member.Result
	}
	return gjson.Result{}
}

func (n *node) getElements(name string) []*node {
	if member := n.getMember(name); member != nil {
		return member.elements
	}
	return nil
}

func (n *node) hasAnyMember(names ...string) bool {
	for _, name := range names {
		if n.getMember(name) != nil {
			return true
		}
	}
	return false
}

func newObject() *node { return &node{Result: gjson.Parse("{}"), members: map[string]*node{}} }

func (n *node) setMember(name string, value *node) {
	if n.members[name] == nil {
		n.names = append(n.names, name)
	}
	n.members[name] = value
}

// Parse takes valid JSON. The result refers to text.
func (c *Compiler) Parse(text string) (*Schema, error) {
	if c.byteCount += len(text); c.byteCount > maxBytes {
		return nil, fmt.Errorf("the request's JSON schemas exceed %d bytes", maxBytes)
	}
	references, earlierCount := map[string]bool{}, c.valueCount
	root, err := c.parseValue(gjson.Parse(text), 0, 0, references)
	c.referencedCount += len(references) * (c.valueCount - earlierCount)
	if err == nil && c.referencedCount > maxReferencedValues {
		err = fmt.Errorf(`the schema's values times its different "$ref"s exceed %d`, maxReferencedValues)
	}
	return &Schema{compiler: c, root: root}, err
}

func (c *Compiler) parseValue(value gjson.Result, depth, pathBytes int, references map[string]bool) (*node, error) {
	c.totalPathBytes += pathBytes
	if c.valueCount++; value.IsObject() || value.IsBool() {
		c.subschemaCount++
	}
	switch {
	case c.valueCount > maxValues || c.subschemaCount > maxSubschemas:
		return nil, fmt.Errorf("the request's JSON schemas have over %d values, or over %d objects and booleans",
			maxValues, maxSubschemas)
	case depth > maxDepth || pathBytes > maxPathBytes:
		return nil, fmt.Errorf("the schema has a path of over %d levels or %d bytes", maxDepth, maxPathBytes)
	case c.totalPathBytes > maxTotalPathBytes:
		return nil, fmt.Errorf("the paths of the schema's values exceed %d bytes together", maxTotalPathBytes)
	case value.Type == gjson.Number && isNumberTooLong(value.Raw):
		return nil, fmt.Errorf("the schema's number %.30s has too many digits", value.Raw)
	case value.Type != gjson.JSON:
		return &node{Result: value}, nil
	}
	result := &node{Result: value, members: map[string]*node{}}
	for key, member := range value.ForEach {
		child, err := c.parseValue(member, depth+1, pathBytes+len(key.Str)+1, references)
		if err != nil {
			return nil, err
		}
		if key.Str == "$ref" {
			references[member.Str] = true
		}
		if value.IsArray() {
			result.elements = append(result.elements, child)
		} else {
			result.setMember(key.Str, child)
		}
	}
	return result, nil
}

func isNumberTooLong(number string) bool {
	_, exponent, _ := strings.Cut(strings.ToLower(number), "e")
	return len(number) > maxNumberBytes || len(strings.TrimLeft(exponent, "+-0")) > maxExponentDigits
}
