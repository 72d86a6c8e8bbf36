package backend

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/translation"
)

// forwardedFields are the request fields that affect only the tenant's own request. Each release of a server adds
// fields that name its slots, sessions, peers, adapters or code, so a field that is not listed is refused.
var forwardedFields = buildSet(
	// OpenAI
	`model messages prompt input suffix echo n best_of max_tokens max_completion_tokens stream stream_options user
	temperature top_p seed stop frequency_penalty presence_penalty logit_bias logprobs top_logprobs response_format
	tools tool_choice parallel_tool_calls functions function_call reasoning_effort verbosity modalities audio
	prediction encoding_format dimensions`,
	// sampling, in vLLM, SGLang and llama.cpp
	`top_k min_p typical_p top_n_sigma repetition_penalty repeat_penalty repeat_last_n length_penalty use_beam_search
	dry_multiplier dry_base dry_allowed_length dry_penalty_last_n dry_sequence_breakers xtc_probability xtc_threshold
	dynatemp_range dynatemp_exponent mirostat mirostat_tau mirostat_eta min_tokens n_predict ignore_eos
	stop_token_ids allowed_token_ids bad_words stop_regex repetition_detection`,
	// constrained output
	`grammar json_schema regex ebnf structured_outputs guided_json guided_regex guided_choice guided_grammar
	guided_whitespace_pattern structural_tag`,
	// the form of the prompt
	`chat_template_kwargs documents add_generation_prompt continue_final_message add_special_tokens
	truncate_prompt_tokens truncation_side task`,
	// embeddings
	`embd_normalize normalize use_activation embed_dtype endianness`,
	// the form of the response
	`reasoning reasoning_format include_reasoning separate_reasoning stream_reasoning thinking_token_budget
	thinking_budget_tokens include_stop_str_in_output no_stop_trim skip_special_tokens spaces_between_special_tokens
	prompt_logprobs n_probs post_sampling_probs return_token_ids return_tokens_as_token_ids return_tokens
	return_progress timings_per_token verbose logprob_token_ids return_prompt_text return_prompt_token_ids
	return_hidden_states return_routed_experts routed_experts_start_len routed_experts_prompt_start
	return_cached_tokens_details return_input_ids_in_sglext return_output_ids_in_sglext return_sampling_mask
	sampling_logprobs_mode`,
	cacheSaltField,
)

// harmlessFields change no output. They label a request, or name a cache, an instance or a rank, which is not the
// tenant's choice, so they are removed.
var harmlessFields = buildSet(
	// OpenAI
	`store metadata service_tier safety_identifier prompt_cache_key prompt_cache_retention prompt_cache_options`,
	// vLLM and SGLang
	`priority request_id rid session_id extra_key custom_labels routed_dp_rank data_parallel_rank`,
	// llama.cpp and Ollama
	`cache_prompt n_cache_reuse id_slot keep_alive`,
)

var forwardedStreamOptions = buildSet("include_usage continuous_usage_stats include_obfuscation")

// maxQuotedNameBytes bounds the name of an unknown field in an error.
const maxQuotedNameBytes = 128

// fieldError refuses one field of a request.
type fieldError struct{ name, problem string }

func (e *fieldError) Error() string { return fmt.Sprintf("the field %q %s", e.name, e.problem) }

// parseFields returns the members of an object that isForwarded accepts. It fails for any other that could change the
// output. prefix is the path of the object in errors.
func parseFields(data []byte, prefix string, isForwarded func(name string) bool) (fields jsonObject, err error) {
	fields = make(jsonObject, 0, usualMemberCount)
	isObject := scanObject(data, func(name, _, value string) {
		switch {
		case isForwarded(name):
			fields.setField(name, value)
		case err == nil && value != "null" && !harmlessFields[name]:
			err = &fieldError{prefix + name[:min(len(name), maxQuotedNameBytes)],
				"is not supported; remove it, or ask the operator to list it in the worker's --backend-extra-fields"}
		}
	})
	if !isObject {
		return nil, fmt.Errorf("%s must be a JSON object", cmp.Or(strings.TrimSuffix(prefix, "."), "the request body"))
	}
	return fields, err
}

// parseRequest returns the fields to forward.
func (b *Backend) parseRequest(body []byte) (jsonObject, error) {
	fields, err := parseFields(bytes.TrimPrefix(body, []byte(byteOrderMark)), "", func(name string) bool {
		return forwardedFields[name] || slices.Contains(b.config.ExtraFields, name)
	})
	if err != nil {
		return nil, err
	}
	for _, member := range fields {
		if refused := translation.CheckField(member.name, member.value); refused != nil {
			return nil, &fieldError{refused.Name, refused.Problem}
		}
	}
	return fields, nil
}

// parseStreamOptions takes the JSON of stream_options, or "".
func (b *Backend) parseStreamOptions(options string) (jsonObject, error) {
	const prefix = "stream_options."
	if options == "" || options == "null" {
		return nil, nil
	}
	return parseFields([]byte(options), prefix, func(name string) bool {
		return forwardedStreamOptions[name] ||
			len(b.config.ExtraFields) > 0 && slices.Contains(b.config.ExtraFields, prefix+name)
	})
}

// keepLowerTokenLimit takes a request with a limit in limitField, by which the guard sized it. llama.cpp prefers
// n_predict, which therefore stays only if it is lower.
func (o *jsonObject) keepLowerTokenLimit(limitField string) {
	native, err := strconv.ParseUint(o.getField("n_predict"), 10, 31)
	if err != nil || float64(native) >= gjson.Parse(o.getField(limitField)).Num {
		o.deleteFields("n_predict")
	}
}

func buildSet(lists ...string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(strings.Join(lists, " ")) {
		set[name] = true
	}
	return set
}
