package backend

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/schema"
)

const (
	// schemaTimeout bounds the processor time of the compilation of a request's schemas, and again that of the
	// validation of its outputs. Elapsed time would depend on other tenants' schemas.
	schemaTimeout = 2 * time.Second
	// cancelledSchemaTimeout applies instead once the job is cancelled, because another job may wait for its slot.
	cancelledSchemaTimeout = 20 * time.Millisecond
	// schemaTimeSlice is how long that work runs before it yields. With the runtime's 10 ms, costly schemas in many slots
	// would delay the event loop and the heartbeats.
	schemaTimeSlice = 250 * time.Microsecond
	// Ollama truncates a grammar to four times its schema's length, within these limits, and then crashes on it.
	minOllamaGrammarBytes = 32 << 10
	maxOllamaGrammarBytes = 1 << 20
	anyObjectSchema       = `{"type":"object"}`
)

// needsSchemaValidation is true of the servers that enforce only a part of a schema.
func (p *profile) needsSchemaValidation() bool {
	return p.usesLlamaCppServer() || p.progress == progressOllama
}

// mayHaveSchema is true of each body with a schema, in any spelling of its field.
func mayHaveSchema(body []byte) bool {
	for _, text := range []string{`"response_format"`, `"json_`, `"tools"`, `\u00`} {
		if bytes.Contains(body, []byte(text)) {
			return true
		}
	}
	return false
}

// yieldingContext yields the processor in Err, which one goroutine calls between the steps of its work.
type yieldingContext struct {
	context.Context
	resumedAt time.Time
	// expire ends the context once the goroutine's thread has used maxThreadTime.
	expire        context.CancelCauseFunc
	maxThreadTime time.Duration
}

func (y *yieldingContext) Err() error {
	if time.Since(y.resumedAt) >= schemaTimeSlice {
		if schema.GetThreadTime() >= y.maxThreadTime {
			y.expire(context.DeadlineExceeded)
		}
		runtime.Gosched()
		y.resumedAt = time.Now()
	}
	return y.Context.Err()
}

// runSchemaWork returns net.ErrClosed if work has failed after the job's cancellation ended its context.
func (c *call) runSchemaWork(work func(context.Context) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, expire := context.WithCancelCause(context.Background())
	cancel := func() { expire(nil) }
	defer cancel()
	if c.schemaContext != nil {
		defer context.AfterFunc(c.schemaContext, func() { time.AfterFunc(cancelledSchemaTimeout, cancel) })()
	}
	err := work(&yieldingContext{ctx, time.Now(), expire, schema.GetThreadTime() + schemaTimeout})
	if err != nil && errors.Is(context.Cause(ctx), context.Canceled) {
		return net.ErrClosed
	}
	return err
}

// prepareSchemas replaces the request's schemas by the server's copies. It returns nil if no output needs validation.
func (o *jsonObject) prepareSchemas(p *profile, c *call) (*outputValidator, error) {
	if !p.needsSchemaValidation() || c.job.Endpoint == protocol.EndpointEmbeddings ||
		!o.hasValue("response_format", "json_schema", "tools") {
		return nil, nil
	}
	v := new(outputValidator)
	err := c.runSchemaWork(func(ctx context.Context) (err error) {
		compiler, isChat := schema.NewCompiler(ctx), c.job.Endpoint != protocol.EndpointCompletions
		compiler.AllowsSlowConversion = isChat && p.usesLlamaCppServer() // See checkSchemaTime.
		if v.format, err = o.prepareFormat(compiler, p, isChat); err == nil && isChat {
			v.tools, err = o.prepareTools(compiler, p)
		}
		return err
	})
	if err != nil || v.format == nil && len(v.tools) == 0 {
		return nil, err
	}
	if v.format != nil && p.usesLlamaCppServer() {
		v.prefill = getPrefill(gjson.Parse(o.getField("messages")))
	}
	return v, nil
}

// getPrefill returns a copy of the text of the last message if that is the assistant's, or "".
func getPrefill(messages gjson.Result) string {
	var last gjson.Result
	for _, message := range messages.ForEach {
		last = message
	}
	if getLastMember(last, "role").Str != "assistant" {
		return ""
	}
	var text strings.Builder
	for _, part := range getLastMember(last, "content").ForEach { // A string is its own only part.
		text.WriteString(cmp.Or(part.Str, part.Get("text").Str))
	}
	return text.String()
}

// takeFormatSchema returns the schema of the content, or "". It removes the fields from which the server reads one.
func (o *jsonObject) takeFormatSchema(p *profile, isChat bool) (text string, err error) {
	if p.usesLlamaCppServer() && o.getField("json_schema") != "null" {
		text = o.getField("json_schema")
	}
	o.deleteFields("json_schema")
	if !isChat || !o.hasValue("response_format") { // Both servers ignore that field in a text completion.
		return text, nil
	}
	var format struct {
		Type       string           `json:"type"`
		Schema     *json.RawMessage `json:"schema"`
		JSONSchema struct {
			Schema *json.RawMessage `json:"schema"`
		} `json:"json_schema"`
	}
	if json.Unmarshal([]byte(o.getField("response_format")), &format) != nil {
		return "", errors.New(
			`the field "response_format" must be an object with a string "type" and an object "json_schema"`,
		)
	}
	o.deleteFields("response_format")
	switch stated := cmp.Or(format.JSONSchema.Schema, format.Schema); strings.ToLower(strings.TrimSpace(format.Type)) {
	case "", "text":
		return text, nil
	case "json_schema", "json_object":
		if stated != nil {
			return string(*stated), nil
		}
		return cmp.Or(text, anyObjectSchema), nil
	}
	return "", errors.New(`the "type" of "response_format" must be "text", "json_object" or "json_schema"`)
}

func (o *jsonObject) prepareFormat(compiler *schema.Compiler, p *profile, isChat bool) (*schema.Validator, error) {
	text, err := o.takeFormatSchema(p, isChat)
	if text == "" {
		return nil, err
	}
	// The validator outlives the body.
	parsed, err := compiler.Parse(strings.Clone(text))
	if err != nil {
		return nil, err
	}
	copied, err := parsed.CopyForFormat()
	if err != nil {
		return nil, err
	}
	if p.progress == progressOllama {
		if copied.JSON, err = padForOllama(copied); err != nil {
			return nil, err
		}
	}
	if isChat {
		o.setField("response_format", `{"type":"json_schema","json_schema":{"schema":`+copied.JSON+`}}`)
	} else {
		o.setField("json_schema", copied.JSON)
	}
	if err := o.prepareConstrainedSampling(); err != nil {
		return nil, err
	}
	return parsed.Compile()
}

func padForOllama(copied schema.Copy) (string, error) {
	paddingBytes := copied.GrammarBytes/4 + 1 - len(copied.JSON)
	switch {
	case copied.GrammarBytes >= maxOllamaGrammarBytes:
		return "", fmt.Errorf("the schema's grammar may exceed the model server's limit of %d bytes", maxOllamaGrammarBytes)
	case copied.GrammarBytes < minOllamaGrammarBytes || paddingBytes <= 0:
		return copied.JSON, nil
	}
	return strings.TrimSuffix(copied.JSON, "}") + `,"$comment":"` + strings.Repeat(" ", paddingBytes) + `"}`, nil
}

// prepareTools returns the validators of the strict tools. As in OpenAI's API, the arguments of any other tool are
// returned as they are, so that the client can tell the model of a mistake.
func (o *jsonObject) prepareTools(compiler *schema.Compiler, p *profile) (map[string]*schema.Validator, error) {
	tools := gjson.Parse(o.getField("tools"))
	if !tools.IsArray() || !o.hasConstrainedOutput() { // The tools are then only text in the prompt.
		return nil, nil
	}
	validators := map[string]*schema.Validator{}
	var edited strings.Builder
	copiedBytes := 0
	for _, tool := range tools.ForEach {
		function := getLastMember(tool, "function")
		name, parameters := getLastMember(function, "name").Str, getLastMember(function, "parameters")
		isStrict := getLastMember(function, "strict").Type == gjson.True
		if !parameters.IsObject() || !isStrict && !p.usesLlamaCppServer() { // Ollama has no grammar for tools.
			continue
		}
		parsed, err := compiler.Parse(strings.Clone(parameters.Raw))
		copied := parameters.Raw
		if err == nil && p.usesLlamaCppServer() {
			copied, err = parsed.CopyForTool(isStrict)
		}
		if err == nil && isStrict {
			validators[strings.Clone(name)], err = parsed.Compile()
		}
		if err != nil {
			return nil, fmt.Errorf("in the tool %.100q, %w", name, err)
		}
		edited.WriteString(tools.Raw[copiedBytes:parameters.Index])
		edited.WriteString(copied)
		copiedBytes = parameters.Index + len(parameters.Raw)
	}
	o.setField("tools", edited.String()+tools.Raw[copiedBytes:])
	return validators, nil
}
