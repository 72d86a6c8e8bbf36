package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Deep nesting, a long chain of rules and a rule that no token can match each crash llama.cpp.
var errGrammarRefused = errors.New(`the field "grammar" can crash this model server: ` +
	`use "response_format", or ask the operator to list it in the worker's --backend-extra-fields`)

// getLastMember returns the member that llama.cpp reads if an object repeats its name. gjson.Get returns the first.
func getLastMember(object gjson.Result, name string) (member gjson.Result) {
	for key, value := range object.ForEach {
		if key.Str == name {
			member = value
		}
	}
	return member
}

func (o jsonObject) hasGrammar() bool { return o.hasValue("grammar") && o.getField("grammar") != `""` }

// hasConstrainedOutput reports whether llama.cpp may build a grammar for the request.
func (o jsonObject) hasConstrainedOutput() bool {
	formatType := getLastMember(gjson.Parse(o.getField("response_format")), "type").Str
	mayCallTool := o.hasValue("tools") && gjson.Parse(o.getField("tool_choice")).Str != "none"
	return formatType != "" && formatType != "text" || mayCallTool || o.hasGrammar() || o.hasValue("json_schema")
}

// checkBOSToken reports whether llama.cpp gives an empty text a token, as it does for a model with a BOS token.
func (b *Backend) checkBOSToken(ctx context.Context) bool {
	// Strings and booleans always encode.
	body, _ := encodeJSON(probeFields{"model": b.getServerModel(), "content": "", "add_special": true})
	result, err := b.client.fetchReply(ctx, message{path: "/tokenize", header: probeHeader, body: body}, checkTimeout)
	return err == nil && gjson.GetBytes(result.body, "tokens.0").Exists()
}

// checkFatalInputs refuses the inputs other than schemas that are known to crash llama.cpp.
func (o *jsonObject) checkFatalInputs(p *profile, endpoint protocol.Endpoint) error {
	if !p.usesLlamaCppServer() {
		return nil
	}
	api := endpoint.GetAPI()
	if !api.HasMessages && p.hasEmptyPrompt(gjson.Parse(o.getField(api.PromptField)), 2) {
		// Without a token it aborts, or reports the counts of the slot's previous request.
		return fmt.Errorf("the field %q has an empty prompt, which the model server cannot process", api.PromptField)
	}
	mode := gjson.Parse(o.getField("mirostat"))
	if mode.Type != gjson.Null && (mode.Type != gjson.Number || !slices.Contains([]float64{0, 1, 2}, mode.Num)) {
		return errors.New(`the field "mirostat" must be 0, 1 or 2`)
	}
	if err := o.checkSequenceBreakers(); err != nil {
		return err
	}
	// A grammar that has ended allows only the EOS token, and the server aborts if it has to choose another.
	if !o.hasConstrainedOutput() {
		return nil
	}
	if o.hasValue("ignore_eos") || hasInfiniteBias(gjson.Parse(o.getField("logit_bias"))) {
		return errors.New(`"ignore_eos", or a "logit_bias" that is not a number from -10000 to 10000, ` +
			`cannot be combined with "response_format", "grammar", "json_schema" or "tools"`)
	}
	if o.getField("repeat_last_n") == "0" {
		o.setField("repeat_penalty", "1") // It applies to no token, so any value is valid.
	}
	if err := o.checkSamplingRanges(llamaCppSamplingRanges); err != nil {
		return err
	}
	if err := o.checkDRYPenalty(p); err != nil {
		return err
	}
	return o.prepareConstrainedSampling()
}

// hasEmptyPrompt reports whether a prompt, or one in a list, may have no token. maxDepth bounds the levels of lists.
func (p *profile) hasEmptyPrompt(prompt gjson.Result, maxDepth int) bool {
	switch {
	case prompt.Type == gjson.String:
		return prompt.Str == "" && !p.addsBOSToken
	case prompt.IsObject():
		isEmpty := false
		for key, value := range prompt.ForEach {
			isEmpty = isEmpty || key.Str == "prompt_string" && value.Str == ""
		}
		return isEmpty
	case !prompt.IsArray() || maxDepth == 0:
		return false
	}
	isEmpty := true
	for _, element := range prompt.ForEach {
		if p.hasEmptyPrompt(element, maxDepth-1) {
			return true
		}
		isEmpty = false
		if element.Type == gjson.Number {
			break // A list with a token ID is one prompt.
		}
	}
	return isEmpty
}

// hasInfiniteBias takes logit_bias as an object or as a list of pairs. llama.cpp reads false as minus infinity.
func hasInfiniteBias(biases gjson.Result) bool {
	const maxBias = 10_000
	for _, bias := range biases.ForEach {
		if bias.IsArray() {
			bias = bias.Get("1")
		}
		if bias.Type == gjson.False || bias.Num < -maxBias || bias.Num > maxBias {
			return true
		}
	}
	return false
}
