package schema

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// maxGrammarBytes bounds the grammars of one request, and so the time and memory of the server's converter.
	maxGrammarBytes = 4 << 20
	// builtInRuleBytes is the length of the converter's own rules, and ruleBytes bounds the fixed text of another.
	builtInRuleBytes = 2048
	ruleBytes        = 96
	// maxChoices bounds the values or alternatives among which a server chooses, over all its parses.
	maxChoices = 5000
	// anyType replaces the empty schema, which the servers read as any object.
	anyType = `["object","array","string","number","boolean","null"]`
)

// These are the keywords that the servers read, other than "type", "format" and "required".
var (
	converterKeywords = strings.Fields(`$ref oneOf anyOf allOf const enum properties additionalProperties items
		prefixItems minItems maxItems pattern minLength maxLength`)
	integerKeywords = strings.Fields("minimum exclusiveMinimum maximum exclusiveMaximum")
)

// keywords has the JSON values of the keywords that a server is to enforce.
type keywords map[string]string

// copier writes the server's copy of a schema. The copy omits each constraint that the server would misread or be
// slow on. After the first error, its methods return at once.
type copier struct {
	*Compiler
	root *node
	// isPrompt says that the model reads the copy too. It then keeps its layout and every keyword, and one that the
	// server is not to enforce is capitalized.
	isPrompt bool
	// spareBytes is how much longer than the original a prompt's copy may still become.
	spareBytes  int
	definitions map[*node]*definition
	// peakParses is the largest location.parseCount within the current definition.
	peakParses int
	err        error
}

// location describes a subschema's position in the grammar.
type location struct {
	depth int
	// nameBytes is the length of its rule's name, which is the path from the root or the definition.
	nameBytes int
	// parseCount bounds the parses that the server follows there at once.
	parseCount int
	// collisionCount counts the other subschemas with the same rule name. The converter tries each for a free suffix.
	collisionCount int
}

func (l location) enterChild(name string) location {
	l.depth, l.nameBytes = l.depth+1, l.nameBytes+len(name)+1
	return l
}

// Copy is a schema for a response format.
type Copy struct {
	// JSON is an object with at least one member.
	JSON string
	// GrammarBytes is an upper bound of the length of the server's grammar.
	GrammarBytes int
}

// CopyForFormat returns the copy for a response format, which the model does not read.
func (s *Schema) CopyForFormat() (Copy, error) {
	c := &copier{Compiler: s.compiler, root: s.root, definitions: map[*node]*definition{}}
	root := c.copySchema(s.root, location{nameBytes: len("response-format-alternative-0"), parseCount: 1})
	var definitions []string
	for _, target := range c.definitions {
		definitions = append(definitions, fmt.Sprintf(`"%s":%s`, target.name, target.text))
	}
	slices.Sort(definitions)
	// The servers resolve no reference within an object that has one itself.
	text := `{"anyOf":[` + root + `],"$defs":{` + strings.Join(definitions, ",") + `}}`
	return Copy{JSON: text, GrammarBytes: c.grammarBytes + builtInRuleBytes}, c.err
}

// CopyForTool returns the copy for a tool's parameters, which are part of the prompt. It is no longer than the
// original, unless isStrict, which allows twice that length.
func (s *Schema) CopyForTool(isStrict bool) (string, error) {
	c := &copier{Compiler: s.compiler, root: s.root, isPrompt: true, definitions: map[*node]*definition{}}
	if isStrict {
		c.spareBytes = len(s.root.Raw)
	}
	enforced := c.selectKeywords(s.root, location{parseCount: 1})
	// The server shares references among tools, so another tool's reference can lead to any definition.
	for _, keyword := range []string{"$defs", "definitions"} {
		if container := s.root.getMember(keyword); container != nil && container.Type == gjson.JSON {
			enforced[keyword] = formatObject(container.names, func(name string) string {
				return c.copyDefinition(container.members[name], location{parseCount: 1}).text
			})
		}
	}
	return c.formatSchema(s.root, enforced), c.err
}

func (c *copier) setError(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// reserveBytes reports whether the copy may grow by byteCount, and counts them if so.
func (c *copier) reserveBytes(byteCount int) bool {
	if c.isPrompt && byteCount > c.spareBytes {
		return false
	}
	c.spareBytes -= byteCount
	return true
}

// checkLimits reports whether the copier may go on at depth.
func (c *copier) checkLimits(depth int) bool {
	switch {
	case c.ctx.Err() != nil:
		c.setError("%w", errTimeout)
	case depth > maxDepth:
		c.setError(`the schema nests over %d levels, or its "$ref" refers to itself outside a property or item`, maxDepth)
	case c.propertyCost > maxSlowPropertyCost, c.propertyCost > maxPropertyCost && !c.AllowsSlowConversion:
		c.setError(`the schema has too many properties for the model server: list more of them in "required", ` +
			"and name them in ASCII")
	case c.copiedCount > 2*maxSubschemas || c.grammarBytes > maxGrammarBytes:
		c.setError("the schema expands to over %d subschemas or %d bytes of grammar", 2*maxSubschemas, maxGrammarBytes)
	}
	return c.err == nil
}

func (c *copier) copySchema(schema *node, at location) string {
	return c.formatSchema(schema, c.selectKeywords(schema, at))
}

func (c *copier) copyList(schemas []*node, getLocation func(index int) location) string {
	copies := make([]string, len(schemas))
	for index, schema := range schemas {
		copies[index] = c.copySchema(schema, getLocation(index))
	}
	return "[" + strings.Join(copies, ",") + "]"
}

// selectKeywords takes nil for the empty schema.
func (c *copier) selectKeywords(schema *node, at location) keywords {
	c.copiedCount++
	c.propertyCost += at.collisionCount * (at.nameBytes + ruleBytes) / 4
	c.grammarBytes += 2*at.nameBytes + ruleBytes
	c.peakParses = max(c.peakParses, at.parseCount)
	enforced := keywords{}
	if schema = c.mergeComponents(schema, at.depth); !c.checkLimits(at.depth) {
		return enforced
	}
	types := listTypes(schema)
	unionKeyword, alternatives := c.listAlternatives(schema)
	switch literalKeyword, literals := listLiterals(schema); {
	case len(literals) > 0 && len(literals)*at.parseCount <= maxChoices:
		enforced[literalKeyword] = schema.getValue(literalKeyword).Raw
		// The converter escapes the text, and writes a number such as 1e14 in full.
		c.grammarBytes += 4*len(enforced[literalKeyword]) + 8*len(literals)
	case schema.hasAnyMember("$ref"):
		c.addReference(enforced, schema, at)
	case len(alternatives) > 0:
		c.addUnion(enforced, unionKeyword, alternatives, at)
	default:
		for _, name := range types {
			at := at.enterChild("0")
			c.grammarBytes += 2*at.nameBytes + ruleBytes
			switch name {
			case "object":
				c.addObject(enforced, schema, at)
			case "array":
				c.addArray(enforced, schema, at)
			case "string":
				c.addString(enforced, schema, at)
			case "integer":
				c.addInteger(enforced, schema)
			}
		}
		if len(types) > 0 && !c.isPrompt {
			enforced["type"] = encodeJSON(types)
		}
	}
	// The server visits the schema once for each element.
	if stated := schema.getValue("type"); c.isPrompt && stated.IsArray() && len(stated.Array()) != max(len(types), 1) {
		c.setError(`the schema's "type" %.100s must list different known types`, stated.Raw)
	}
	return enforced
}

var (
	allTypes = []string{"object", "array", "string", "integer", "number", "boolean", "null"}
	// typeKeywords show the type of a schema that states none.
	typeKeywords = map[string][]string{
		"object": {"properties", "additionalProperties", "required"},
		"array":  {"items", "prefixItems"},
		"string": {"pattern", "format", "minLength", "maxLength"},
	}
)

// listTypes returns each type once, or none for any value.
func listTypes(schema *node) (types []string) {
	stated := schema.getValue("type")
	for _, name := range allTypes {
		if !stated.Exists() && schema.hasAnyMember(typeKeywords[name]...) {
			return []string{name}
		}
		if stated.Str == name ||
			slices.ContainsFunc(schema.getElements("type"), func(n *node) bool { return n.Str == name }) {
			types = append(types, name)
		}
	}
	return types
}

func listLiterals(schema *node) (keyword string, literals []*node) {
	if literal := schema.getMember("const"); literal != nil {
		return "const", []*node{literal}
	}
	return "enum", schema.getElements("enum")
}

func (c *copier) formatSchema(schema *node, enforced keywords) string {
	if !c.isPrompt {
		if len(enforced) == 0 {
			c.grammarBytes += len(allTypes) * ruleBytes
			enforced["type"] = anyType
		}
		return formatObject(slices.Sorted(maps.Keys(enforced)), func(name string) string { return enforced[name] })
	}
	if !schema.IsObject() {
		return schema.Raw
	}
	var names []string
	values := maps.Clone(enforced)
	for _, name := range schema.names {
		value := schema.members[name].Raw
		if name == "allOf" && enforced["anyOf"] != "" && !schema.hasAnyMember("anyOf") {
			name = "anyOf"
		}
		if _, isEnforced := enforced[name]; !isEnforced {
			if slices.Contains(converterKeywords, name) ||
				slices.Contains(integerKeywords, name) && slices.Contains(listTypes(schema), "integer") {
				name = strings.Replace(strings.ToUpper(name[:1])+name[1:], "$ref", "$Ref", 1)
			}
			if _, isPresent := values[name]; isPresent {
				continue
			}
			values[name] = value
		}
		names = append(names, name)
	}
	for _, name := range slices.Sorted(maps.Keys(enforced)) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return formatObject(names, func(name string) string { return values[name] })
}

func formatObject(names []string, getValue func(name string) string) string {
	members := make([]string, len(names))
	for index, name := range names {
		members[index] = encodeJSON(name) + ":" + getValue(name)
	}
	return "{" + strings.Join(members, ",") + "}"
}

// encodeJSON takes a string or a list of strings, which always encode.
func encodeJSON(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
	return strings.TrimSuffix(text.String(), "\n")
}
