package schema

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// maxParses bounds location.parseCount. Each union multiplies it by its alternatives that can match the same text.
const maxParses = 32

var (
	// plainReference matches the references that the server resolves in a tool.
	plainReference  = regexp.MustCompile(`^#/(\$defs|definitions)/[^/~%]+$`)
	pointerReplacer = strings.NewReplacer("~1", "/", "~0", "~")
)

// definition is the copy of a reference's target.
type definition struct {
	name, text string
	// parseCount is that of the first reference. growth is the factor by which it grows within the definition, and
	// exceeds maxParses if the definition is recursive.
	parseCount, growth int
}

// resolveReference returns nil unless the schema's "$ref" is a JSON pointer to a part of the root.
func (c *copier) resolveReference(schema *node) *node {
	reference := schema.getValue("$ref").Str
	pointer, err := url.PathUnescape(reference)
	names := strings.Split(pointer, "/")
	if err != nil || names[0] != "#" || c.isPrompt && !plainReference.MatchString(reference) {
		return nil
	}
	target := c.root
	for _, name := range names[1:] {
		if index, err := strconv.Atoi(name); target != nil && err == nil && index >= 0 && index < len(target.elements) {
			target = target.elements[index]
		} else {
			target = target.getMember(pointerReplacer.Replace(name))
		}
	}
	return target
}

// copyDefinition copies each target once. Within that copy, the result has no text yet.
func (c *copier) copyDefinition(target *node, at location) *definition {
	if copied := c.definitions[target]; copied != nil {
		return copied
	}
	c.appendLeaves(nil, target, 0) // It fails on a cycle.
	copied := &definition{name: strconv.Itoa(len(c.definitions)), parseCount: at.parseCount, growth: maxParses + 1}
	c.definitions[target] = copied
	outerPeak := c.peakParses
	c.peakParses = 0
	copied.text = c.copySchema(
		target,
		location{depth: at.depth + 1, nameBytes: len("ref-defs-000"), parseCount: at.parseCount},
	)
	if c.peakParses <= maxParses {
		copied.growth = (c.peakParses + at.parseCount - 1) / at.parseCount
	}
	c.peakParses = outerPeak
	return copied
}

func (c *copier) addReference(enforced keywords, schema *node, at location) {
	target := c.resolveReference(schema)
	if target == nil {
		return
	}
	copied := c.copyDefinition(target, at)
	if at.parseCount > copied.parseCount && at.parseCount*copied.growth > maxParses {
		return // Any value can follow, because the parses would multiply with each level of the output.
	}
	c.peakParses = max(c.peakParses, at.parseCount*copied.growth)
	if enforced["$ref"] = `"#/$defs/` + copied.name + `"`; c.isPrompt {
		enforced["$ref"] = schema.getValue("$ref").Raw
	}
}

// mergeComponents replaces "allOf" by the keywords of its elements. A prompt's copy enforces only a single element.
func (c *copier) mergeComponents(schema *node, depth int) *node {
	components := schema.getElements("allOf")
	if c.isPrompt || len(components) == 0 {
		return schema
	}
	merged := mergeSchemas(newObject(), schema, "allOf")
	for _, component := range components {
		isAlone := len(components) == 1 && !schema.hasAnyMember("properties")
		depth := depth + 1
		for ; !isAlone && component.hasAnyMember("$ref") && c.checkLimits(depth); depth++ {
			component = c.resolveReference(component)
		}
		if !c.checkLimits(depth) {
			return nil
		}
		merged = mergeSchemas(merged, c.mergeComponents(component, depth))
		if len(merged.getElements("required")) > maxValues {
			c.setError(`the schema's "allOf" requires over %d properties`, maxValues)
		}
	}
	return merged
}

// mergeSchemas returns first with the keywords, properties and required names that only second has.
func mergeSchemas(first, second *node, omittedKeywords ...string) *node {
	merged := newObject()
	for _, schema := range []*node{first, second} {
		if schema == nil {
			continue
		}
		for _, name := range schema.names {
			switch earlier, value := merged.members[name], schema.members[name]; {
			case schema == second && slices.Contains(omittedKeywords, name):
			case earlier == nil:
				merged.setMember(name, value)
			case name == "required":
				merged.setMember(name, &node{elements: slices.Concat(earlier.elements, value.elements)})
			case name == "properties":
				merged.setMember(name, mergeProperties(earlier, value))
			}
		}
	}
	return merged
}

func newIntersection(components ...*node) *node {
	intersection := newObject()
	intersection.setMember("allOf", &node{elements: components})
	return intersection
}

func mergeProperties(first, second *node) *node {
	merged := newObject()
	for _, name := range slices.Concat(first.names, second.names) {
		value := cmp.Or(first.members[name], second.members[name])
		if first.members[name] != nil && second.members[name] != nil {
			value = newIntersection(first.members[name], second.members[name])
		}
		merged.setMember(name, value)
	}
	return merged
}

// listAlternatives returns a union's alternatives, each with the keywords beside the union, which the servers ignore.
func (c *copier) listAlternatives(schema *node) (keyword string, alternatives []*node) {
	if keyword = "oneOf"; !schema.hasAnyMember(keyword) {
		keyword = "anyOf"
	}
	switch {
	case c.isPrompt && schema.hasAnyMember("properties"):
		return keyword, nil
	case c.isPrompt && !schema.hasAnyMember(keyword) && len(schema.getElements("allOf")) == 1:
		return keyword, schema.getElements("allOf")
	case c.isPrompt || !schema.hasAnyMember(keyword) || len(listTypes(schema)) == 0:
		return keyword, schema.getElements(keyword)
	}
	siblings := mergeSchemas(nil, schema, "oneOf", "anyOf")
	for _, alternative := range schema.getElements(keyword) {
		if !alternative.hasAnyMember("$ref") || schema.hasAnyMember("properties") {
			alternative = newIntersection(siblings, alternative)
		}
		alternatives = append(alternatives, alternative)
	}
	return keyword, alternatives
}

// leaf is an alternative that is neither a union nor a reference.
type leaf struct {
	// types is empty for a literal. prefix has an object's required properties up to the first that may nest.
	types  []string
	prefix []property
}

func (c *copier) appendLeaves(leaves []leaf, schema *node, depth int) []leaf {
	if schema = c.mergeComponents(schema, depth); len(leaves) > maxChoices {
		c.setError("the schema has a union of over %d alternatives", maxChoices)
	}
	if !c.checkLimits(depth) {
		return leaves
	}
	_, alternatives := c.listAlternatives(schema)
	switch {
	case schema.hasAnyMember("const"):
		return append(leaves, leaf{})
	case schema.hasAnyMember("$ref"):
		return c.appendLeaves(leaves, c.resolveReference(schema), depth+1)
	case len(alternatives) > 0:
		for _, alternative := range alternatives {
			leaves = c.appendLeaves(leaves, alternative, depth+1)
		}
		return leaves
	}
	result := leaf{types: listTypes(schema)}
	for _, p := range c.listProperties(schema) {
		if !p.isRequired {
			continue
		}
		result.prefix = append(result.prefix, p)
		if p.schema.hasAnyMember("$ref", "oneOf", "anyOf", "allOf", "items", "prefixItems") ||
			p.schema.hasAnyMember(typeKeywords["object"]...) {
			break
		}
	}
	return append(leaves, result)
}

// overlaps reports whether the server may follow both leaves beyond the first nested value or character.
func (l leaf) overlaps(other leaf) bool {
	for _, name := range l.types {
		if slices.Contains(other.types, name) && (name != "object" || !isDiscriminated(l.prefix, other.prefix)) {
			return true
		}
	}
	return false
}

func isDiscriminated(prefix, otherPrefix []property) bool {
	for index := range min(len(prefix), len(otherPrefix)) {
		tag, otherTag := prefix[index].schema.getValue("const"), otherPrefix[index].schema.getValue("const")
		if prefix[index].name != otherPrefix[index].name ||
			tag.Type == gjson.String && otherTag.Type == gjson.String && tag.Str != otherTag.Str {
			return true
		}
	}
	return false
}

// addUnion allows any value instead if too many alternatives overlap.
func (c *copier) addUnion(enforced keywords, keyword string, alternatives []*node, at location) {
	var leaves []leaf
	var owners []int
	for index, alternative := range alternatives {
		leaves = c.appendLeaves(leaves, alternative, at.depth)
		owners = append(owners, slices.Repeat([]int{index}, len(leaves)-len(owners))...)
	}
	// Overlaps within one alternative are counted by its own union.
	factors := slices.Repeat([]int{1}, len(alternatives))
	for index, first := range leaves {
		overlapCount := 1
		for otherIndex, second := range leaves {
			if owners[index] != owners[otherIndex] && first.overlaps(second) {
				overlapCount++
			}
		}
		factors[owners[index]] = max(factors[owners[index]], overlapCount)
		if overlapCount*at.parseCount > maxParses || len(leaves)*at.parseCount > maxChoices || !c.checkLimits(0) {
			return
		}
	}
	enforced[keyword] = c.copyList(alternatives, func(index int) location {
		child := at.enterChild("0000")
		child.parseCount *= factors[index]
		return child
	})
}
