package schema

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// maxCount bounds a length or a count of items. The servers fail to parse a grammar from about 2,000.
	maxCount = 1990
	// maxRepetitions bounds Compiler.repetitionCount. A server builds a rule for each, while no slot generates.
	maxRepetitions = 200_000
	// maxPropertyCost bounds the sum over all objects of their optional properties times the bytes of those rules.
	// It also includes the collisions of rule names.
	// The converter's time is proportional to it, and about 0.3 s at this limit of about 500 properties in one object.
	maxPropertyCost = 40_000_000
	// maxSlowPropertyCost, of about 2,700 properties, applies with Compiler.AllowsSlowConversion.
	maxSlowPropertyCost = 30 * maxPropertyCost
	// maxInteger bounds the magnitude of an integer's bound.
	maxInteger = 999_999_999_999_999_999
)

// plainName matches the names beside which the servers can allow other properties. They put each byte into a class.
var plainName = regexp.MustCompile(`^[\w $@.-]{1,128}$`)

// ruleNameSeparator matches what the converter replaces in the name of a rule.
var ruleNameSeparator = regexp.MustCompile(`[^a-zA-Z0-9]+`)

// property is one that the server's grammar names.
type property struct {
	name       string
	schema     *node
	isRequired bool
}

// listProperties returns the properties in the order of the copy.
func (c *copier) listProperties(schema *node) (properties []property) {
	isRequired := map[string]bool{}
	for _, name := range schema.getElements("required") {
		isRequired[name.Str] = name.Type == gjson.String
	}
	isListed := map[string]bool{}
	if declared := schema.getMember("properties"); declared != nil {
		for _, name := range declared.names {
			isListed[name] = true
			if c.isPrompt || declared.members[name].Type != gjson.False {
				properties = append(properties, property{name, declared.members[name], isRequired[name]})
			}
		}
	}
	if c.isPrompt {
		return properties
	}
	for _, name := range slices.Concat(schema.getElements("required"), listAllowedNames(schema)) {
		if !isListed[name.Str] && len(name.Str) <= maxPathBytes {
			isListed[name.Str] = true
			properties = append(properties, property{name.Str, schema.getMember("additionalProperties"), isRequired[name.Str]})
		}
	}
	return properties
}

func listAllowedNames(schema *node) []*node {
	return schema.getMember("propertyNames").getElements("enum")
}

func (c *copier) addObject(enforced keywords, schema *node, at location) {
	properties := c.listProperties(schema)
	ruleNameCounts := map[string]int{}
	for _, p := range properties {
		ruleNameCounts[ruleNameSeparator.ReplaceAllString(p.name, "-")]++
	}
	var names, requiredNames []string
	copies, hasPlainNames, optionalBytes := map[string]string{}, true, 0
	for _, p := range properties {
		// A property has a rule for its key and value. An optional one has another for the properties after it.
		child, nameCount := at.enterChild(p.name), 7
		child.collisionCount = (at.collisionCount+1)*ruleNameCounts[ruleNameSeparator.ReplaceAllString(p.name, "-")] - 1
		if names = append(names, p.name); p.isRequired {
			requiredNames, nameCount = append(requiredNames, p.name), 2
		} else {
			optionalBytes += child.nameBytes + ruleBytes
		}
		c.grammarBytes += nameCount*(child.nameBytes+len("-rest0000")) + 2*len(encodeJSON(p.name)) + ruleBytes
		copies[p.name] = c.copySchema(p.schema, child)
		hasPlainNames = hasPlainNames && plainName.MatchString(p.name)
	}
	c.propertyCost += (len(names) - len(requiredNames)) * optionalBytes * at.parseCount
	c.checkLimits(at.depth)
	if len(names) > 0 || schema.getValue("properties").IsObject() {
		enforced["properties"] = formatObject(names, func(name string) string { return copies[name] })
	}
	if !c.isPrompt && len(requiredNames) > 0 {
		enforced["required"] = encodeJSON(requiredNames)
	}
	switch additional := schema.getMember("additionalProperties"); {
	case additional == nil || !c.isPrompt && (len(listAllowedNames(schema)) > 0 ||
		additional.Type == gjson.False && schema.hasAnyMember("patternProperties")):
	case additional.Type == gjson.False:
		enforced["additionalProperties"] = "false"
	case hasPlainNames:
		const bytesPerNameByte = 32
		child := at.enterChild("additional-value")
		c.grammarBytes += 9*child.nameBytes + 3*ruleBytes + bytesPerNameByte*len(strings.Join(names, " "))
		enforced["additionalProperties"] = c.copySchema(additional, child)
	}
}

func (c *copier) addArray(enforced keywords, schema *node, at location) {
	at = at.enterChild("tuple-0000")
	for _, keyword := range []string{"prefixItems", "items"} {
		if tuple := schema.getElements(keyword); len(tuple) > 0 {
			enforced[keyword] = c.copyList(tuple, func(int) location { return at })
			return
		}
	}
	if items := schema.getMember("items"); !c.isPrompt || items != nil && !items.IsArray() {
		c.grammarBytes += at.nameBytes
		enforced["items"] = c.copySchema(items, at)
	}
	c.addCounts(enforced, schema, "minItems", "maxItems")
}

// reserveRepetitions reports whether the grammars may have count more repetitions, and counts them if so.
func (c *copier) reserveRepetitions(count int) bool {
	if c.repetitionCount+count > maxRepetitions {
		return false
	}
	c.repetitionCount += count
	return true
}

func (c *copier) addCounts(enforced keywords, schema *node, lowerKeyword, upperKeyword string) {
	lower, upper := schema.getValue(lowerKeyword), schema.getValue(upperKeyword)
	if lower.Type == gjson.Number && upper.Type == gjson.Number && lower.Num > upper.Num {
		c.setError("the schema's %q of %g and %q of %g allow no value", lowerKeyword, lower.Num, upperKeyword, upper.Num)
	}
	if !c.isPrompt {
		lower.Num = min(lower.Num, maxCount)
	}
	for _, keyword := range []string{lowerKeyword, upperKeyword} {
		count := lower
		if keyword == upperKeyword {
			count = upper
		}
		if count.Type == gjson.Number && count.Num >= 0 && count.Num <= maxCount && c.reserveRepetitions(int(count.Num)) {
			enforced[keyword] = strconv.Itoa(int(count.Num))
		}
	}
}

func (c *copier) addString(enforced keywords, schema *node, at location) {
	original := schema.getValue("pattern")
	pattern, growthBytes := original.Str, -len(original.Raw)
	if !original.Exists() {
		pattern, growthBytes = formatPatterns[schema.getValue("format").Str], len(`,"pattern":`)
	}
	// No format's pattern is shorter than 32 bytes.
	if pattern != "" && (!c.isPrompt || growthBytes < 0 || c.spareBytes > 32) {
		normalized := c.normalizePattern(pattern)
		text := encodeJSON(normalized.text)
		keepsOriginal := c.isPrompt && original.Exists() && normalized.isRelaxed
		if keepsOriginal {
			growthBytes = len(`,"Pattern":`)
		}
		if normalized.text != "" && c.reserveRepetitions(normalized.size) && c.reserveBytes(growthBytes+len(text)) {
			if enforced["pattern"] = text; keepsOriginal {
				enforced["Pattern"] = original.Raw
			}
			// Each counted repetition has a rule of its own.
			c.grammarBytes += 4*len(text) + strings.Count(text, "{")*(2*at.nameBytes+ruleBytes)
			return
		}
	}
	c.addCounts(enforced, schema, "minLength", "maxLength")
}

// integerBound is a keyword with its value, and the nearest integer that it allows.
type integerBound struct {
	keyword      string
	value, limit int64
}

// readBound returns no keyword if the schema has no bound within maxInteger. direction is 1 for a lower bound, and
// -1 for an upper one.
func readBound(schema *node, inclusiveKeyword, exclusiveKeyword string, direction int64) integerBound {
	for offset, keyword := range []string{inclusiveKeyword, exclusiveKeyword} {
		number := schema.getValue(keyword)
		if number.Type != gjson.Number || math.Abs(number.Num) >= maxInteger {
			continue
		}
		value, err := strconv.ParseInt(number.Raw, 10, 64)
		if err != nil && (direction > 0) == (offset == 0) {
			value = int64(math.Ceil(number.Num))
		} else if err != nil {
			value = int64(math.Floor(number.Num))
		}
		return integerBound{keyword, value, value + direction*int64(offset)}
	}
	return integerBound{limit: -direction * maxInteger}
}

func (c *copier) addInteger(enforced keywords, schema *node) {
	lower, upper := readBound(
		schema,
		"minimum",
		"exclusiveMinimum",
		1,
	), readBound(
		schema,
		"maximum",
		"exclusiveMaximum",
		-1,
	)
	if lower.limit > upper.limit {
		c.setError("the schema's %q and %q allow no integer", lower.keyword, upper.keyword)
	}
	// The servers' rule for one such bound allows integers beyond it, or never ends.
	if upper.keyword == "" && lower.limit > 9 || lower.keyword == "" && upper.limit < 0 {
		switch {
		case !c.reserveBytes(len(`,"minimum":-999999999999999999`)):
			if max(lower.limit, -upper.limit) > 1e14 {
				return
			}
		case upper.keyword == "":
			upper.keyword, upper.value = "maximum", upper.limit
		default:
			lower.keyword, lower.value = "minimum", lower.limit
		}
	}
	for _, bound := range []integerBound{lower, upper} {
		if text := strconv.FormatInt(bound.value, 10); bound.keyword != "" {
			enforced[bound.keyword] = text
			// The rule has an alternative for each digit of each length, and two more for each digit of the bound.
			const bytesPerAlternative = 28
			digitCount := len(strings.TrimPrefix(text, "-"))
			c.grammarBytes += bytesPerAlternative * 2 * (digitCount + 1)
			isInner := lower.keyword != "" && upper.keyword != "" &&
				(bound == lower && lower.limit > 0 || bound == upper && upper.limit < 0)
			if !isInner { // The other bound covers its lengths.
				c.grammarBytes += bytesPerAlternative * digitCount * (digitCount + 1) / 2
			}
		}
	}
}
