// Package config reads Floorguard's YAML files strictly: the tenants file, flag files and, through
// Load, scenario files. An error names the file and the line.
package config

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// MaxFileBytes limits the size of a YAML file.
const MaxFileBytes = 16 << 20

// Document is a parsed YAML file. It locates validation errors.
type Document struct {
	name string
	root *yaml.Node
}

// Load reads the YAML file at path into target. See Decode.
func Load(path string, target any) (*Document, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return Decode(path, file, target)
}

// Decode reads one YAML document into target, a pointer to a value with `yaml` field tags. Fields
// absent from the document keep their values. It rejects unknown fields, duplicate keys, fractions
// in integer fields and a second document. A time.Duration is written as "500ms", and types may
// implement encoding.TextUnmarshaler. Errors start with name and the line number.
func Decode(name string, input io.Reader, target any) (*Document, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: file exceeds the limit of %d bytes", name, MaxFileBytes)
	}
	document := &Document{name: name, root: &yaml.Node{}}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var node yaml.Node
		if err := decoder.Decode(&node); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, addSyntaxHint(document.convertError(err), data)
		}
		if len(node.Content) == 0 || node.Content[0].ShortTag() == "!!null" {
			continue
		}
		if !document.root.IsZero() {
			return nil, document.errorAt(node.Content[0], "expected one YAML document, found a second")
		}
		document.root = node.Content[0]
	}
	if document.root.IsZero() {
		return document, nil
	}
	if err := document.checkNode(
		document.root,
		reflect.TypeOf(target),
		"the document",
		map[checkedAlias]bool{},
	); err != nil {
		return nil, addSyntaxHint(err, data)
	}
	if err := document.root.Decode(target); err != nil {
		return nil, document.convertError(err)
	}
	return document, nil
}

// Errorf returns an error located at path, a sequence of mapping keys (string) and sequence indexes
// (int) such as []any{"tenants", 2, "name"}. If path is absent it uses the nearest ancestor.
func (d *Document) Errorf(path []any, format string, arguments ...any) error {
	return d.errorAt(d.findNode(path), format, arguments...)
}

func (d *Document) findNode(path []any) *yaml.Node {
	node := d.root
	for _, step := range path {
		child := findChild(node, step)
		if child == nil {
			break
		}
		node = child
	}
	return node
}

func findChild(node *yaml.Node, step any) *yaml.Node {
	if index, ok := step.(int); ok && node.Kind == yaml.SequenceNode && index >= 0 && index < len(node.Content) {
		return node.Content[index]
	}
	for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
		if node.Content[index].Value == step {
			return node.Content[index+1]
		}
	}
	return nil
}

func (d *Document) errorAt(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("%s: line %d: %w", d.name, max(node.Line, 1), fmt.Errorf(format, arguments...))
}

var libraryErrorPrefix = regexp.MustCompile(`^yaml: (unmarshal errors:\s*)?`)

func (d *Document) convertError(err error) error {
	return fmt.Errorf("%s: %s", d.name, libraryErrorPrefix.ReplaceAllString(err.Error(), ""))
}

// syntaxHints are common causes of syntax errors that the YAML library's messages do not name.
var syntaxHints = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile(`(?m)^ *\t`), "is indented with a tab; YAML needs spaces"},
	{regexp.MustCompile(`[:-]\x{A0}`), "has a non-breaking space (U+00A0) where YAML needs a space"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown code fence"},
}

func addSyntaxHint(err error, data []byte) error {
	for _, hint := range syntaxHints {
		if match := hint.pattern.FindIndex(data); match != nil {
			return fmt.Errorf("%w (line %d %s)", err, 1+bytes.Count(data[:match[0]], []byte("\n")), hint.cause)
		}
	}
	return err
}

// checkedAlias records that an anchor was checked against a type, which bounds the work on
// recursive and exponentially expanding aliases.
type checkedAlias struct {
	anchor   *yaml.Node
	expected reflect.Type
}

// checkNode verifies that node has the shape of expected. The YAML library's own strict mode
// truncates 1.5 to 1 in an integer field and reports Go type names instead of field names.
func (d *Document) checkNode(
	node *yaml.Node,
	expected reflect.Type,
	field string,
	checked map[checkedAlias]bool,
) error {
	for expected.Kind() == reflect.Pointer {
		expected = expected.Elem()
	}
	if node.Kind == yaml.AliasNode {
		key := checkedAlias{node.Alias, expected}
		if checked[key] {
			return nil
		}
		checked[key], node = true, node.Alias
	}
	pointer := reflect.PointerTo(expected)
	switch kind := expected.Kind(); {
	case node.ShortTag() == "!!null", kind == reflect.Interface, expected == reflect.TypeFor[yaml.Node](),
		pointer.Implements(reflect.TypeFor[yaml.Unmarshaler]()):
		return nil
	case pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		if err := node.Decode(reflect.New(expected).Interface()); err != nil {
			return d.errorAt(node, "%s: %w", field, err)
		}
		return nil
	case kind == reflect.Struct, kind == reflect.Map:
		return d.checkMapping(node, expected, field, checked)
	case kind == reflect.Slice, kind == reflect.Array:
		if node.Kind != yaml.SequenceNode {
			return d.errorAt(node, "%s must be a list", field)
		}
		for _, element := range node.Content {
			if element.ShortTag() == "!!null" {
				return d.errorAt(element, "%s has an empty element", field)
			}
			if err := d.checkNode(element, expected.Elem(), "each element of "+field, checked); err != nil {
				return err
			}
		}
		return nil
	default:
		return d.checkScalar(node, expected, field)
	}
}

func (d *Document) checkMapping(
	node *yaml.Node,
	expected reflect.Type,
	field string,
	checked map[checkedAlias]bool,
) error {
	if node.Kind != yaml.MappingNode {
		return d.errorAt(node, "%s must be a mapping", field)
	}
	for index := 0; index < len(node.Content); index += 2 {
		key, value := node.Content[index], node.Content[index+1]
		var valueType reflect.Type
		switch {
		case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
			valueType = reflect.SliceOf(expected)
		case key.ShortTag() == "!!merge":
			valueType = expected
		case expected.Kind() == reflect.Map:
			valueType = expected.Elem()
		default:
			names, types := listFields(expected)
			valueType = types[key.Value]
			if valueType == nil {
				return d.errorAt(key, "unknown field %q: expected one of %s", key.Value, strings.Join(names, ", "))
			}
		}
		if err := d.checkNode(value, valueType, key.Value, checked); err != nil {
			return err
		}
	}
	return nil
}

var leadingZeroNumber = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

func (d *Document) checkScalar(node *yaml.Node, expected reflect.Type, field string) error {
	value := reflect.New(expected)
	isInteger := value.Elem().CanInt() || value.Elem().CanUint()
	if (isInteger || value.Elem().CanFloat()) && leadingZeroNumber.MatchString(node.Value) {
		return d.errorAt(node, "%s has a leading zero, which YAML reads as octal: got %q", field, node.Value)
	}
	if node.Decode(value.Interface()) == nil && (!isInteger || node.ShortTag() != "!!float") {
		return nil
	}
	description := "a " + expected.Kind().String()
	switch {
	case expected == reflect.TypeFor[time.Duration]():
		description = "a duration such as 500ms"
	case value.Elem().CanUint():
		description = fmt.Sprintf("a non-negative integer (at most %d)", ^uint64(0)>>(64-expected.Bits()))
	case isInteger:
		description = "an integer"
	case value.Elem().CanFloat():
		description = "a number"
	case expected.Kind() == reflect.Bool:
		description = "true or false"
	}
	if node.Kind != yaml.ScalarNode {
		return d.errorAt(node, "%s must be %s, got a list or mapping", field, description)
	}
	return d.errorAt(node, "%s must be %s, got %q", field, description, node.Value)
}

// listFields returns the YAML keys of a struct type in declaration order, and each key's type.
func listFields(structure reflect.Type) (names []string, types map[string]reflect.Type) {
	types = map[string]reflect.Type{}
	for field := range structure.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case name == "-" || !field.IsExported() && !field.Anonymous:
		case strings.Contains(options, "inline") && field.Type.Kind() == reflect.Struct:
			inlineNames, inlineTypes := listFields(field.Type)
			for _, inlineName := range inlineNames {
				names, types[inlineName] = append(names, inlineName), inlineTypes[inlineName]
			}
		default:
			if name == "" {
				name = strings.ToLower(field.Name)
			}
			names, types[name] = append(names, name), field.Type
		}
	}
	return names, types
}
