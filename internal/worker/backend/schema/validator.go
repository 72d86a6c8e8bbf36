package schema

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/dlclark/regexp2/v2"
	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	schemaURL   = "floorguard:///schema"
	negationURL = "floorguard:///negation"
	// matchTimeout bounds one match of a pattern, which a context cannot interrupt. Each repetition has
	// matchTimeoutFactor times as long.
	matchTimeout       = 200 * time.Millisecond
	matchTimeoutFactor = 3
	// maxBacktrackingEntries bounds the memory of one match to 32 MiB.
	maxBacktrackingEntries = 4 << 20
	// maxStackFrames bounds the recursion of a validation. It is checked once in stackCheckInterval subschemas.
	maxStackFrames     = 10_000
	stackCheckInterval = 256
	maxPatternBytes    = 8192
)

// The errors of Validate name no keyword or location, because those would tell part of an unbilled output.
var (
	ErrNotJSON    = errors.New("is not valid JSON")
	ErrViolation  = errors.New("violates its schema")
	ErrTooComplex = errors.New("exceeds the limits of the validation against its schema")
)

// Validator checks outputs against a tenant's original schema, one at a time.
type Validator struct {
	// negation accepts what the schema refuses. Within "not" the library stops at the first error, and describes none.
	negation *jsonschema.Schema
	// ctx is that of the current compilation or validation.
	ctx        context.Context
	visitCount int
}

// Compile fails if the schema is invalid, or refers to another document.
func (s *Schema) Compile() (*Validator, error) {
	document, err := jsonschema.UnmarshalJSON(strings.NewReader(s.root.Raw))
	if err != nil {
		return nil, err
	}
	v := &Validator{ctx: s.compiler.ctx}
	err = v.compileDraft(document, jsonschema.Draft2020)
	// Without "$schema", a list in "items" shows the older draft.
	if err == nil || !s.root.hasAnyMember("$schema") && v.compileDraft(document, jsonschema.Draft7) == nil {
		return v, nil
	}
	if v.ctx.Err() != nil {
		return nil, errTimeout
	}
	summary, details, _ := strings.Cut(strings.ReplaceAll(err.Error(), schemaURL, ""), "\n")
	return nil, fmt.Errorf("the schema is invalid: %.1000s", cmp.Or(details, summary))
}

func (v *Validator) compileDraft(document any, draft *jsonschema.Draft) (err error) {
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(draft)
	compiler.UseLoader(jsonschema.SchemeURLLoader{}) // The default loader reads local files.
	compiler.UseRegexpEngine(v.compilePattern)
	compiler.AssertFormat()
	compiler.AssertVocabs()
	var subschemas []*jsonschema.Schema
	compiler.RegisterVocabulary(&jsonschema.Vocabulary{
		URL: "floorguard:///subschemas",
		Compile: func(ctx *jsonschema.CompilerContext, _ map[string]any) (jsonschema.SchemaExt, error) {
			subschemas = append(subschemas, ctx.Enqueue(nil))
			return nil, v.ctx.Err()
		},
	})
	negation := map[string]any{"not": map[string]any{"$ref": schemaURL}}
	err = errors.Join(compiler.AddResource(schemaURL, document), compiler.AddResource(negationURL, negation))
	if err != nil {
		return err
	}
	if v.negation, err = compiler.Compile(negationURL); err != nil {
		return err
	}
	for _, subschema := range subschemas {
		v.addLimitCheck(subschema)
	}
	return nil
}

// addLimitCheck makes each visit of subschema check v.ctx and the stack. The library has no limits, but calls a
// format's function before it visits any other subschema.
func (v *Validator) addLimitCheck(subschema *jsonschema.Schema) {
	format := subschema.Format
	// A pattern beside a format is the generator's own definition of that format.
	isAsserted := format != nil && formatPatterns[format.Name] != "" && subschema.Pattern == nil
	subschema.Format = &jsonschema.Format{Validate: func(value any) error {
		v.visitCount++
		isTooDeep := v.visitCount%stackCheckInterval == 0 && runtime.Callers(maxStackFrames, make([]uintptr, 1)) > 0
		if isTooDeep || v.ctx.Err() != nil {
			panic(ErrTooComplex)
		}
		if isAsserted {
			return format.Validate(value)
		}
		return nil
	}}
	if subschema.Enum != nil { // The library would search it before that call.
		subschema.AllOf = append(subschema.AllOf, &jsonschema.Schema{Enum: subschema.Enum})
		subschema.Enum = nil
	}
}

// Validate returns nil, ErrNotJSON or ErrViolation, or ErrTooComplex if ctx is done first.
func (v *Validator) Validate(ctx context.Context, output string) (err error) {
	value, err := jsonschema.UnmarshalJSON(strings.NewReader(output))
	if err != nil {
		return ErrNotJSON
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer func() {
		if recover() != nil {
			err = ErrTooComplex
		}
	}()
	if v.ctx = ctx; v.negation.Validate(limitValue(value, 0)) == nil {
		return ErrViolation
	}
	return nil
}

// limitValue panics if value exceeds the limits. It shortens the exponent of a number to one that is still beyond
// those of all numbers in a schema.
func limitValue(value any, depth int) any {
	if depth > maxDepth {
		panic(ErrTooComplex)
	}
	switch value := value.(type) {
	case json.Number:
		mantissa, exponent, _ := strings.Cut(strings.ToLower(string(value)), "e")
		if len(mantissa) > maxNumberBytes {
			panic(ErrTooComplex)
		} else if digits := strings.TrimLeft(exponent, "+-"); isNumberTooLong("e" + digits) {
			return json.Number(mantissa + "e" + strings.TrimSuffix(exponent, digits) + "2000")
		}
	case []any:
		for index, element := range value {
			value[index] = limitValue(element, depth+1)
		}
	case map[string]any:
		for name, member := range value {
			value[name] = limitValue(member, depth+1)
		}
	}
	return value
}

// patternDialects are JSON Schema's own, that of Python and Go, and JavaScript's without the flag "u".
var patternDialects = []regexp2.RegexOptions{regexp2.ECMAScript | regexp2.Unicode, regexp2.RE2, regexp2.ECMAScript}

// matcher implements jsonschema.Regexp.
type matcher struct {
	*regexp2.Regexp
	validator *Validator
}

func (v *Validator) compilePattern(pattern string) (_ jsonschema.Regexp, err error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("it exceeds %d bytes", maxPatternBytes)
	}
	for _, dialect := range patternDialects {
		if v.ctx.Err() != nil {
			return nil, errTimeout
		}
		var expression *regexp2.Regexp
		expression, err = regexp2.Compile(pattern, dialect, regexp2.OptionMaxBacktrackingStackSize(maxBacktrackingEntries))
		if err == nil {
			expression.MatchTimeout = matchTimeout
			return matcher{expression, v}, nil
		}
	}
	return nil, err
}

// MatchString repeats a match that has timed out while it mostly waited for a processor, because the library measures
// elapsed time.
func (m matcher) MatchString(text string) bool {
	defer func() { m.MatchTimeout = matchTimeout }()
	for start := GetThreadTime(); ; m.MatchTimeout = min(matchTimeoutFactor*m.MatchTimeout, time.Minute) {
		isMatch, err := m.Regexp.MatchString(text)
		if m.validator.ctx.Err() != nil || err != nil && GetThreadTime()-start >= matchTimeout/2 {
			panic(ErrTooComplex)
		} else if err == nil {
			return isMatch
		}
	}
}
