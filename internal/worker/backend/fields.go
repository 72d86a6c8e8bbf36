package backend

import (
	"slices"
	"strings"
)

// forwardedFields are the request fields that affect only the tenant's own request. Each release of a server adds
// fields that name its slots, sessions, peers, adapters or code, so a field that is not listed is removed.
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
	stop_token_ids allowed_token_ids bad_words`,
	// constrained output
	`grammar json_schema regex ebnf structured_outputs guided_json guided_regex guided_choice guided_grammar`,
	// the form of the prompt
	`chat_template_kwargs documents add_generation_prompt continue_final_message add_special_tokens
	truncate_prompt_tokens truncation_side embd_normalize`,
	// the form of the response
	`reasoning reasoning_format include_reasoning separate_reasoning stream_reasoning thinking_token_budget
	thinking_budget_tokens include_stop_str_in_output no_stop_trim skip_special_tokens spaces_between_special_tokens
	prompt_logprobs n_probs post_sampling_probs return_token_ids return_tokens_as_token_ids return_tokens
	return_progress timings_per_token verbose`,
	cacheSaltField,
)

var forwardedStreamOptions = buildSet("include_usage continuous_usage_stats include_obfuscation")

func buildSet(lists ...string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(strings.Join(lists, " ")) {
		set[name] = true
	}
	return set
}

func (b *Backend) isForwardedField(name string) bool {
	return forwardedFields[name] || slices.Contains(b.config.ExtraFields, name)
}
