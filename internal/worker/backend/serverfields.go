package backend

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

// serverSet is a set of the known model servers.
type serverSet uint8

const (
	serverVLLM serverSet = 1 << iota
	serverSGLang
	serverLlamaCpp
	serverOllama
)

var serverNames = map[serverSet]string{
	serverVLLM: "vLLM", serverSGLang: "SGLang", serverLlamaCpp: "llama.cpp", serverOllama: "Ollama",
}

// fieldSupport has the servers that obey a field, or refuse it themselves. Each of them silently ignores a field that
// it does not know. The other forwardedFields are obeyed by all four, enforced by outputRules, only hints, or ask for
// additional data in the response.
var fieldSupport = buildFieldSupport(map[serverSet]string{
	serverVLLM | serverSGLang | serverLlamaCpp: `n logit_bias top_k min_p ignore_eos chat_template_kwargs tool_choice`,
	serverVLLM | serverSGLang | serverOllama:   `dimensions reasoning_effort`,
	serverVLLM | serverLlamaCpp:                `echo`,
	serverSGLang | serverOllama:                `reasoning`,
	serverVLLM | serverSGLang:                  `repetition_penalty min_tokens stop_token_ids skip_special_tokens`,
	serverVLLM: `use_beam_search length_penalty allowed_token_ids bad_words repetition_detection
		structured_outputs guided_json guided_regex guided_choice guided_grammar guided_whitespace_pattern structural_tag
		documents add_special_tokens truncate_prompt_tokens truncation_side normalize use_activation embed_dtype endianness
		include_reasoning thinking_token_budget include_stop_str_in_output spaces_between_special_tokens`,
	serverSGLang: `stop_regex regex ebnf task separate_reasoning stream_reasoning no_stop_trim`,
	serverLlamaCpp: `typical_p top_n_sigma repeat_penalty repeat_last_n dry_multiplier dry_base dry_allowed_length
		dry_penalty_last_n dry_sequence_breakers xtc_probability xtc_threshold dynatemp_range dynatemp_exponent mirostat
		mirostat_tau mirostat_eta n_predict grammar json_schema embd_normalize reasoning_format`,
	0: `best_of functions function_call modalities audio suffix`,
})

// completionFieldSupport replaces fieldSupport in a text completion.
var completionFieldSupport = buildFieldSupport(map[serverSet]string{
	serverVLLM | serverSGLang:                `response_format echo`,
	serverSGLang | serverLlamaCpp:            `json_schema`,
	serverVLLM | serverSGLang | serverOllama: `suffix`,
})

// neutralValues have the JSON of the values that ask for nothing. For any other field those are emptyValues.
var (
	emptyValues   = strings.Fields(`false 0 "" [] {}`)
	neutralValues = map[string][]string{
		"n": {"0", "1"}, "best_of": {"0", "1"}, "top_k": {"0", "-1"}, "n_predict": {"-1"}, "typical_p": {"1"},
		"repetition_penalty": {"1"}, "repeat_penalty": {"1"}, "length_penalty": {"1"}, "embd_normalize": {"2"},
		"thinking_token_budget": {"-1"}, "tool_choice": {`"auto"`}, "function_call": {`"auto"`, `"none"`},
		"modalities": {`["text"]`}, "response_format": {`{"type":"text"}`},
		"skip_special_tokens": {"true"}, "spaces_between_special_tokens": {"true"},
		"include_reasoning": {"true"}, "separate_reasoning": {"true"}, "stream_reasoning": {"true"},
		"normalize": {"true"}, "use_activation": {"true"}, "add_special_tokens": nil,
	}
)

// synonyms are pairs of fields with the same meaning on different servers.
var synonyms = [][2]string{
	{"repetition_penalty", "repeat_penalty"}, {"include_stop_str_in_output", "no_stop_trim"},
}

// structuredOutputMembers are the fields that later releases of vLLM read only as members of structured_outputs.
var structuredOutputMembers = strings.Fields(
	"guided_json guided_regex guided_choice guided_grammar guided_whitespace_pattern structural_tag")

func buildFieldSupport(lists map[serverSet]string) map[string]serverSet {
	support := map[string]serverSet{}
	for servers, names := range lists {
		for name := range strings.FieldsSeq(names) {
			support[name] = servers
		}
	}
	return support
}

// getServer returns the one server that p describes, or 0 for an unknown one.
func (p *profile) getServer() serverSet {
	switch {
	case p.isOllama():
		return serverOllama
	case p.usesLlamaCppServer():
		return serverLlamaCpp
	case p.isSGLang():
		return serverSGLang
	case p.progress == progressVLLM || p.owner == "vllm":
		return serverVLLM
	}
	return 0
}

// fieldAdapter changes a request's fields to those that its server obeys.
type fieldAdapter struct {
	*jsonObject
	server serverSet
	// embeddingSize is profile.embeddingSize.
	embeddingSize int64
	endpoint      protocol.Endpoint
	// extraFields is Config.ExtraFields, which the operator says that the server obeys.
	extraFields []string
}

func (a fieldAdapter) isObeyed(name string) bool {
	servers, isListed := completionFieldSupport[name]
	if !isListed || a.endpoint != protocol.EndpointCompletions {
		servers, isListed = fieldSupport[name]
	}
	return !isListed || servers&a.server != 0 || slices.Contains(a.extraFields, name)
}

// adaptFields replaces each field that the server would ignore by an equivalent, or else refuses it.
func (a fieldAdapter) adaptFields() error {
	if a.server == 0 {
		return nil
	}
	if err := a.adaptToolChoice(); err != nil {
		return err
	}
	a.adaptReasoning()
	if count := gjson.Parse(a.getField("best_of")); count.Exists() && count.Num == gjson.Parse(a.getField("n")).Num {
		a.deleteFields("best_of") // Every candidate is returned.
	}
	if a.embeddingSize != 0 && gjson.Parse(a.getField("dimensions")).Num == float64(a.embeddingSize) {
		a.deleteFields("dimensions")
	}
	for index := 0; index < len(*a.jsonObject); index++ {
		member := (*a.jsonObject)[index]
		if a.isObeyed(member.name) {
			if a.server == serverVLLM && member.value != "null" && slices.Contains(structuredOutputMembers, member.name) {
				a.addMember("structured_outputs", strings.TrimPrefix(member.name, "guided_"), member.value)
			}
			continue
		}
		if !isNeutral(member) && !a.setSynonym(member) {
			return a.refuseField(member.name)
		}
		a.deleteFields(member.name)
		index--
	}
	return nil
}

func (a fieldAdapter) refuseField(name string) error {
	return &fieldError{name, fmt.Sprintf("has a value that this model's server, %s, would ignore", serverNames[a.server])}
}

func isNeutral(member jsonMember) bool {
	const maxNeutralBytes = 64
	values, isListed := neutralValues[member.name]
	if !isListed {
		values = emptyValues
	}
	return member.value == "null" || len(member.value) <= maxNeutralBytes &&
		slices.Contains(values, strings.TrimSuffix(gjson.Get(member.value, "@ugly").Raw, ".0"))
}

// setSynonym reports whether the server obeys another name of the field.
func (a fieldAdapter) setSynonym(member jsonMember) bool {
	for _, pair := range synonyms {
		if index := slices.Index(pair[:], member.name); index >= 0 && a.isObeyed(pair[1-index]) {
			if a.getField(pair[1-index]) == "" {
				a.setField(pair[1-index], member.value)
			}
			return true
		}
	}
	return false
}

// addMember adds a member to the object in a field, without changing the order of the fields.
func (a fieldAdapter) addMember(field, name, value string) {
	index := slices.IndexFunc(*a.jsonObject, func(member jsonMember) bool { return member.name == field })
	if index < 0 {
		a.setField(field, translation.AddMember("", name, value))
	} else {
		(*a.jsonObject)[index].value = translation.AddMember((*a.jsonObject)[index].value, name, value)
	}
}

// adaptToolChoice leaves to outputRules what a server cannot enforce.
func (a fieldAdapter) adaptToolChoice() error {
	choice, isObeyed := gjson.Parse(a.getField("tool_choice")), a.isObeyed("tool_choice")
	if choice.IsObject() && (!isObeyed || a.server == serverLlamaCpp) { // llama.cpp reads only a string.
		tool := translation.FindTool(a.getField("tools"), choice.Get("function.name").Str)
		if tool == "" {
			return &fieldError{"tool_choice", `must be a string, or name a function in "tools"`}
		}
		a.setField("tools", "["+tool+"]")
		a.setField("tool_choice", `"required"`)
	}
	switch {
	case isObeyed:
	case choice.Str == "none":
		a.deleteFields("tools", "tool_choice")
	case a.getField("tool_choice") == `"required"` && a.hasValue("tools"):
		a.deleteFields("tool_choice")
	}
	return nil
}

// adaptReasoning converts between reasoning_effort and the template's variables, of which Ollama has none.
func (a fieldAdapter) adaptReasoning() {
	const effortField, argumentsField = "reasoning_effort", translation.TemplateArgumentsField
	effort, arguments := a.getField(effortField), a.getField(argumentsField)
	switch {
	case !a.isObeyed(argumentsField) && strings.HasPrefix(arguments, "{"):
		for name, value := range gjson.Parse(arguments).ForEach {
			if !slices.Contains(translation.ThinkingSwitches, name.Str) {
				return
			} else if value.Type == gjson.False { // A model that can reason does so by default.
				a.deleteFields("reasoning")
				a.setField(effortField, `"none"`)
			}
		}
		a.deleteFields(argumentsField)
	case !a.isObeyed(effortField) && effort != "" && effort != "null":
		if gjson.Parse(effort).Str == "none" {
			a.setField(argumentsField, translation.AddThinkingSwitch(arguments, "false"))
		} else {
			a.addMember(argumentsField, effortField, effort)
		}
		a.deleteFields(effortField)
	}
}

// checkTokenLimit refuses a limit of 0 where it generates output: Ollama reads it as no limit, and llama.cpp as 1.
func (p *profile) checkTokenLimit(limit gjson.Result, endpoint protocol.Endpoint) error {
	if server := p.getServer(); limit.Type == gjson.Number && limit.Num == 0 && server&(serverVLLM|serverSGLang) == 0 {
		return &fieldError{endpoint.GetAPI().LimitFields[0], "must be at least 1 on this model's server"}
	}
	return nil
}
