// Package translation serves OpenAI's Responses API and Anthropic's Messages API with a model server's chat
// completions. The servers' own versions of those APIs bypass cache isolation, the checks of schemas, and the token
// counts of a stopped stream (journal/responses-and-messages.md).
package translation

import (
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxQuotedRunes limits the text of a request that an error repeats.
const maxQuotedRunes = 100

var (
	// copiedFields mean the same in a chat. None changes the size that the gateway has counted, or the response's form.
	copiedFields = strings.Fields(`stream user metadata temperature top_p top_k min_p seed stop frequency_penalty
		presence_penalty repetition_penalty repeat_penalty min_tokens ignore_eos parallel_tool_calls chat_template_kwargs
		cache_salt`)
	// droppedFields change no output of a stateless server.
	droppedFields = strings.Fields(`store service_tier priority safety_identifier prompt_cache_key prompt_cache_retention
		prompt_cache_options client_metadata max_tool_calls stream_options cache_control`)
)

// FieldError refuses one field of a request.
type FieldError struct{ Name, Problem string }

func (e *FieldError) Error() string { return fmt.Sprintf("the field %q %s", e.Name, e.Problem) }

// dialect is one API's side of a translation.
type dialect interface {
	// readField adds a top-level field, other than the prompt, to the chat. It returns false for an unknown one.
	readField(chat *chatRequest, name string, value jsonscan.Value) bool
	// recordField copies a top-level field if the response repeats it.
	recordField(name string, value jsonscan.Value)
	// readPrompt adds the conversation.
	readPrompt(chat *chatRequest, prompt jsonscan.Value)
	encoder
}

// chatRequest builds the body of a chat completion. It refers to the translated body.
type chatRequest struct {
	fields   []chatField
	messages []chatMessage
	// isCheckOnly says that the chat is not encoded. It then keeps only the role of its last message.
	isCheckOnly bool
	// thinkingSwitch is the JSON of a boolean for the chat template, or "".
	thinkingSwitch string
	// err is the first refusal. field is the top-level field that is being read.
	err   *FieldError
	field string
}

// chatField has a name, and the JSON of its value.
type chatField struct{ name, value string }

type chatMessage struct {
	role  string
	parts []chatPart
	// reasoning has the contents of JSON strings. toolCallID and each of toolCalls are JSON.
	reasoning, toolCalls []string
	toolCallID           string
}

// chatPart has the JSON string of a text or of an image's URL.
type chatPart struct{ text, imageURL string }

// TranslateRequest returns the chat completion for body, a valid JSON object, and the Translator of its output.
// Neither refers to body. extraFields are copied, like copiedFields. An error is a *FieldError.
func TranslateRequest(endpoint protocol.Endpoint, body []byte, extraFields []string) ([]byte, *Translator, error) {
	chat, t := readRequest(endpoint, body, func(name string) bool { return slices.Contains(extraFields, name) })
	if chat.err != nil {
		return nil, nil, chat.err
	}
	t.modelJSON = strings.Clone(t.modelJSON)
	return chat.encodeBody(len(body)), t, nil
}

// CheckRequest returns the error of TranslateRequest that no worker's extraFields could prevent, or nil.
func CheckRequest(endpoint protocol.Endpoint, body []byte) *FieldError {
	chat, _ := readRequest(endpoint, body, nil)
	return chat.err
}

// readRequest ignores the unknown fields if isExtraField is nil.
func readRequest(endpoint protocol.Endpoint, body []byte, isExtraField func(string) bool) (*chatRequest, *Translator) {
	t, api := &Translator{modelJSON: `""`}, endpoint.GetAPI()
	var source dialect = messagesDialect{t}
	if endpoint == protocol.EndpointResponses {
		source = newResponsesDialect(t)
	}
	t.encoder = source
	chat := &chatRequest{isCheckOnly: isExtraField == nil}
	var prompt, system jsonscan.Value
	text := strings.Trim(unsafe.String(unsafe.SliceData(body), len(body)), jsonSpace)
	for name, value := range jsonscan.Value(text).Members {
		if value.IsNull() {
			continue
		}
		switch chat.field = name; {
		case name == "model":
			if !value.IsString() {
				chat.refuse("must be a string")
			}
			t.modelJSON = string(value)
			chat.setField(name, t.modelJSON)
		case name == api.PromptField:
			prompt = value
		case name == api.SystemField:
			system = value
		case slices.Contains(api.LimitFields, name):
			chat.setField("max_tokens", string(value))
		case slices.Contains(api.StatefulFields, name) && (value == "false" || value == "[]"):
		case source.readField(chat, name, value), slices.Contains(droppedFields, name):
		case slices.Contains(copiedFields, name), !chat.isCheckOnly && isExtraField(name):
			chat.setField(name, string(value))
		case !chat.isCheckOnly:
			chat.refuse("is not supported in %s", api.Path)
		}
		if chat.err != nil {
			return chat, nil
		} else if !chat.isCheckOnly {
			source.recordField(name, value)
		}
	}
	chat.checkToolChoice()
	if chat.thinkingSwitch != "" {
		chat.setField(TemplateArgumentsField, AddThinkingSwitch(chat.getField(TemplateArgumentsField), chat.thinkingSwitch))
	}
	if chat.field = api.SystemField; system != "" && system != `""` && system != "[]" {
		chat.addContent("system", system, nil)
	}
	chat.field = api.PromptField
	if source.readPrompt(chat, prompt); len(chat.messages) == 0 {
		chat.refuse("must have a message")
	}
	t.HasPrefill = chat.getPrefill() != nil
	return chat, t
}

// refuse records an error about the current field.
func (c *chatRequest) refuse(format string, arguments ...any) {
	if c.err == nil {
		c.err = &FieldError{fmt.Sprintf("%.*s", maxQuotedRunes, c.field), fmt.Sprintf(format, arguments...)}
	}
}

// refuseType takes a block, an item or a tool.
func (c *chatRequest) refuseType(value jsonscan.Value, expected string) {
	c.refuse("has the unsupported type %.*q, expected %s", maxQuotedRunes, value.Get("type").DecodeText(), expected)
}

// requireString returns the JSON of the member at path, which has one name or two with a dot between them.
func (c *chatRequest) requireString(object jsonscan.Value, path string) string {
	name, innerName, isNested := strings.Cut(path, ".")
	value := object.Get(name)
	if isNested {
		value = value.Get(innerName)
	}
	if !value.IsString() {
		c.refuse("has an element of the type %.*q without the string %q", maxQuotedRunes,
			object.Get("type").DecodeText(), path)
		return `""`
	}
	return string(value)
}

// requireArray returns value, which has no Elements if it is refused.
func (c *chatRequest) requireArray(value jsonscan.Value) jsonscan.Value {
	if !value.IsArray() {
		c.refuse("has %.*s, expected an array", maxQuotedRunes, string(value))
	}
	return value
}

// readRole returns the chat's role for a message.
func (c *chatRequest) readRole(message jsonscan.Value) string {
	switch role := message.Get("role").DecodeText(); role {
	case "user", "assistant":
		return role
	case "system", "developer":
		if len(c.messages) == 0 || c.messages[len(c.messages)-1].role == "system" {
			return "system"
		}
		// Many templates refuse or drop a later system message. Moving it to the start would lose the cached prefix.
		return "user"
	default:
		c.refuse(`has a message with the role %.*q, expected "user", "assistant", "system" or "developer"`,
			maxQuotedRunes, role)
		return "user"
	}
}

// getField returns the JSON of a field, or "".
func (c *chatRequest) getField(name string) string {
	if index := slices.IndexFunc(c.fields, func(field chatField) bool { return field.name == name }); index >= 0 {
		return c.fields[index].value
	}
	return ""
}

// setField replaces an earlier value. It ignores an absent or null one.
func (c *chatRequest) setField(name, value string) {
	if value != "" && value != "null" {
		c.fields = slices.DeleteFunc(c.fields, func(field chatField) bool { return field.name == name })
		c.fields = append(c.fields, chatField{name, value})
	}
}

// getMessage returns the last message, after adding one unless that has role. Chat templates expect roles to alternate.
func (c *chatRequest) getMessage(role string) *chatMessage {
	if len(c.messages) == 0 || c.messages[len(c.messages)-1].role != role {
		c.addMessage(chatMessage{role: role})
	}
	return &c.messages[len(c.messages)-1]
}

func (c *chatRequest) addMessage(message chatMessage) {
	if c.isCheckOnly {
		c.messages = c.messages[:0]
	}
	c.messages = append(c.messages, message)
}

func (c *chatRequest) addPart(role string, part chatPart) {
	if message := c.getMessage(role); !c.isCheckOnly {
		message.parts = append(message.parts, part)
	}
}

// addContent takes a string or an array of blocks. addBlock, unless nil, gets role and each block other than text.
func (c *chatRequest) addContent(role string, content jsonscan.Value, addBlock func(string, jsonscan.Value)) {
	if content.IsString() {
		c.addPart(role, chatPart{text: string(content)})
		return
	}
	if role == "user" && content.IsArray() && strings.Trim(string(content), "[]"+jsonSpace) == "" {
		c.getMessage(role) // Without its turn, the previous answer would be continued.
	}
	for block := range c.requireArray(content).Elements {
		switch blockType := block.Get("type").DecodeText(); {
		case blockType == "text", blockType == "input_text", blockType == "output_text":
			c.addPart(role, chatPart{text: c.requireString(block, "text")})
		case addBlock == nil:
			c.refuseType(block, "text")
		default:
			addBlock(role, block)
		}
	}
}

// addReasoning takes a JSON string.
func (c *chatRequest) addReasoning(text string) {
	if message := c.getMessage("assistant"); !c.isCheckOnly {
		message.reasoning = append(message.reasoning, text[1:len(text)-1])
	}
}

// addToolCall takes JSON strings.
func (c *chatRequest) addToolCall(id, name, arguments string) {
	if arguments == `""` { // The servers parse them for the template.
		arguments = `"{}"`
	}
	if message := c.getMessage("assistant"); !c.isCheckOnly {
		message.toolCalls = append(message.toolCalls,
			`{"id":`+id+`,"type":"function","function":{"name":`+name+`,"arguments":`+arguments+`}}`)
	}
}

// addToolResult takes the JSON string of a call's ID. content may be absent.
func (c *chatRequest) addToolResult(id string, content jsonscan.Value, addBlock func(string, jsonscan.Value)) {
	c.addMessage(chatMessage{role: "tool", toolCallID: id})
	if !content.IsNull() {
		c.addContent("tool", content, addBlock)
	}
}

// setTools takes tools of the type toolType, which may be implicit. A server would run any other itself.
func (c *chatRequest) setTools(tools jsonscan.Value, toolType, schemaField string) {
	var encoded []string
	for tool := range c.requireArray(tools).Elements {
		if stated := tool.Get("type"); !stated.IsNull() && stated.DecodeText() != toolType {
			c.refuseType(tool, fmt.Sprintf("%q: only tools that the client runs are supported", toolType))
		}
		encoded = append(encoded, `{"type":"function","function":{"name":`+c.requireString(tool, "name")+
			formatMember("description", tool.Get("description"))+formatMember("parameters", tool.Get(schemaField))+
			formatMember("strict", tool.Get("strict"))+"}}")
	}
	if len(encoded) > 0 {
		c.setField("tools", "["+strings.Join(encoded, ",")+"]")
	}
}

func (c *chatRequest) setNamedToolChoice(choice jsonscan.Value) {
	c.setField("tool_choice", `{"type":"function","function":{"name":`+c.requireString(choice, "name")+"}}")
}

// checkToolChoice follows all fields.
func (c *chatRequest) checkToolChoice() {
	c.field = "tool_choice"
	choice := jsonscan.Value(c.getField(c.field))
	switch {
	case choice == "", choice.DecodeText() == "auto", choice.DecodeText() == "none":
	case !choice.IsObject() && choice.DecodeText() != "required":
		c.refuse(`must be "auto", "none", "required" or a tool`)
	case c.getField("tools") == "":
		c.refuse(`requires a call, but the request has no "tools"`)
	case choice.IsObject() && FindTool(c.getField("tools"), choice.Get("function").Get("name").DecodeText()) == "":
		c.refuse(`names a tool that is not in "tools"`)
	}
}

// setFormat takes the form of an output format that both APIs have.
func (c *chatRequest) setFormat(format jsonscan.Value) {
	switch formatType := format.Get("type").DecodeText(); {
	case format.IsNull(), formatType == "text":
	case formatType == "json_object":
		c.setField("response_format", `{"type":"json_object"}`)
	case formatType == "json_schema":
		name := `"output"`
		if !format.Get("name").IsNull() {
			name = c.requireString(format, "name")
		}
		c.setField("response_format", `{"type":"json_schema","json_schema":{"name":`+name+
			formatMember("description", format.Get("description"))+formatMember("schema", format.Get("schema"))+
			formatMember("strict", format.Get("strict"))+"}}")
	default:
		c.refuseType(format, `a format of the type "text", "json_object" or "json_schema"`)
	}
}

// formatMember returns a member after a comma, or "" for an absent or null value.
func formatMember(name string, value jsonscan.Value) string {
	if value.IsNull() {
		return ""
	}
	return `,"` + name + `":` + string(value)
}

// getPrefill returns the last message if that is the assistant's, or nil.
func (c *chatRequest) getPrefill() *chatMessage {
	if last := len(c.messages) - 1; last >= 0 && c.messages[last].role == "assistant" {
		return &c.messages[last]
	}
	return nil
}

func (c *chatRequest) encodeBody(sizeHint int) []byte {
	if c.getField("tools") == "" { // Unlike the translated APIs, vLLM refuses a choice without tools.
		c.fields = slices.DeleteFunc(c.fields, func(field chatField) bool { return field.name == "tool_choice" })
	}
	if prefill := c.getPrefill(); prefill != nil {
		prefill.joinTextParts() // SGLang continues only a string.
	}
	body := append(make([]byte, 0, sizeHint+sizeHint/8+len(`{"messages":[{"role":"user","content":}]}`)), '{')
	for _, field := range c.fields {
		body = appendStrings(gjson.AppendJSONString(body, field.name), ":", field.value, ",")
	}
	body = append(body, `"messages":[`...)
	for index := range c.messages {
		body = c.messages[index].appendJSON(appendSeparator(body, index))
	}
	return append(body, "]}"...)
}

// joinTextParts does nothing to a message with an image. The servers separate parts by a line break too.
func (m *chatMessage) joinTextParts() {
	if len(m.parts) < 2 || slices.ContainsFunc(m.parts, func(part chatPart) bool { return part.text == "" }) {
		return
	}
	texts := make([]string, len(m.parts))
	for index, part := range m.parts {
		texts[index] = part.text[1 : len(part.text)-1]
	}
	m.parts = []chatPart{{text: `"` + strings.Join(texts, `\n`) + `"`}}
}

func (m *chatMessage) appendJSON(body []byte) []byte {
	body = appendStrings(body, `{"role":"`, m.role, `","content":`)
	switch {
	case len(m.parts) == 0:
		body = append(body, `""`...)
	case len(m.parts) == 1 && m.parts[0].text != "":
		body = append(body, m.parts[0].text...)
	default:
		body = append(body, '[')
		for index, part := range m.parts {
			if body = appendSeparator(body, index); part.text != "" {
				body = appendStrings(body, `{"type":"text","text":`, part.text, "}")
			} else {
				body = appendStrings(body, `{"type":"image_url","image_url":{"url":`, part.imageURL, "}}")
			}
		}
		body = append(body, ']')
	}
	if reasoning := strings.Join(m.reasoning, ""); reasoning != "" { // Each server reads one of these names.
		body = appendStrings(body, `,"reasoning_content":"`, reasoning, `","reasoning":"`, reasoning, `"`)
	}
	if len(m.toolCalls) > 0 {
		body = appendStrings(body, `,"tool_calls":[`, strings.Join(m.toolCalls, ","), "]")
	}
	if m.toolCallID != "" {
		body = appendStrings(body, `,"tool_call_id":`, m.toolCallID)
	}
	return append(body, '}')
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

// appendSeparator precedes the element of an array at index.
func appendSeparator(buffer []byte, index int) []byte {
	if index > 0 {
		return append(buffer, ',')
	}
	return buffer
}
