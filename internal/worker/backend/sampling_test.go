package backend

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestLlamaServerSurvivesSamplingFieldsBesideASchema(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	runFields := func(fields string) protocol.Result {
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","max_tokens":30,"seed":1,"temperature":0.8,"top_p":1,"min_p":0,`+
				`"json_schema":{"properties":{"aaa":{"type":"boolean"}},"required":["aaa"]},`+fields+`}`))
		return result
	}
	for _, fields := range []string{
		`"repeat_penalty":0`, `"repeat_penalty":false`, `"repeat_penalty":-1`, `"repeat_penalty":1e39`,
		`"frequency_penalty":3e38`, `"presence_penalty":-1e39`, `"temperature":1e39`, `"typical_p":-1`,
		`"dry_multiplier":-1e39`, `"dry_multiplier":5,"dry_allowed_length":-10000`, `"xtc_probability":1,"xtc_threshold":0`,
		`"dynatemp_range":1e39`, `"dynatemp_range":1,"dynatemp_exponent":-1`,
		`"dry_multiplier":1,"dry_allowed_length":0,"dry_base":1e39`,
		`"dry_sequence_breakers":[` + strings.Repeat(`"a",`, 128) + `"a"]`,
	} {
		require.EqualValues(t, 400, runFields(fields).Outcome.BackendStatus, fields)
	}
	for _, fields := range []string{
		`"temperature":1e-45`, `"temperature":-1`, `"repeat_penalty":null`, `"xtc_probability":0.0,"xtc_threshold":0`,
		`"dry_multiplier":0.8,"dry_sequence_breakers":["\n",":"],"repeat_penalty":1.1,"frequency_penalty":-2`,
		`"temperature":1e-20,"repeat_penalty":0.0001,"frequency_penalty":-10000,"presence_penalty":-10000`,
	} {
		result := runFields(fields)
		require.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
	result, _ := f.runChat(llamaChat + `"max_tokens":30,"ignore_eos":true,"tool_choice":"none",` +
		`"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object"}}}]}`)
	require.True(t, result.Outcome.Billed, "%s", result.Body)
}

func TestOllamaGetsNoFatalSamplingField(t *testing.T) {
	rewriteFields := func(fields string) (rewrittenRequest, error) {
		body := []byte(`{"response_format":{"type":"json_object"},` + fields + `}`)
		return new(Backend).rewriteRequest(&profile{progress: progressOllama}, &call{job: new(core.Job)}, body)
	}
	_, err := rewriteFields(`"frequency_penalty":3e38`)
	require.ErrorContains(t, err, "frequency_penalty")
	_, err = rewriteFields(`"repeat_penalty":0`)
	require.ErrorContains(t, err, "would ignore")
	request, err := rewriteFields(`"temperature":1e-39`)
	require.NoError(t, err)
	require.Contains(t, string(request.body), `"temperature":0}`)
}

func TestRepetitionPenaltyOnAForcedOutputKeepsLlamaCppLive(t *testing.T) {
	t.Parallel()
	expected := `"` + strings.Repeat("1", 300) + `"`
	for arguments, cases := range map[string][]string{
		"": {
			`"dry_multiplier":0.8,"min_p":0`, `"dry_multiplier":2`, `"dry_multiplier":10000,"temperature":0`,
			`"dry_multiplier":true,"dry_base":2,"min_p":-1`, `"dry_multiplier":5,"dry_base":0,"min_p":1e-50`,
		},
		"--dry-multiplier 1.2 --dry-base 4 --min-p 0": {`"n":1`, `"dry_base":0.5,"min_p":null`},
	} {
		config, _ := startLlamaServer(t, strings.Fields(arguments)...)
		f := startFixture(t, config, 2, time.Second)
		for _, fields := range cases {
			runFields := func(fields string) protocol.Result {
				result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":400,`+
					`"temperature":0.5,"top_p":1,"seed":1,"json_schema":{"const":`+expected+`},`+fields+`}`))
				return result
			}
			result := runFields(fields)
			if fields != `"dry_multiplier":0.8,"min_p":0` { // The others are refused, and the stated limit is served.
				require.Equal(t, "dry_multiplier", gjson.GetBytes(result.Body, "error.param").Str, "%s %s", arguments, fields)
				limit := regexp.MustCompile(`at most (\S+)`).FindSubmatch(result.Body)[1]
				result = runFields(fields + `,"dry_multiplier":` + string(limit))
			}
			require.Contains(t, gjson.GetBytes(result.Body, "choices.0.text").Str, expected, "%s %s", arguments, fields)
		}
	}
}

func TestUsualDRYFieldsAreForwardedUnchanged(t *testing.T) {
	p := &profile{samplingDefaults: `{"dry_multiplier":0,"dry_base":1.75,"min_p":0.05}`}
	for _, body := range []string{
		`{"min_p":0}`, `{"dry_multiplier":0.8}`, `{"dry_multiplier":1.3,"min_p":0.01}`, `{"dry_base":1,"dry_multiplier":50}`,
	} {
		fields := parseObject([]byte(body))
		require.NoError(t, fields.checkDRYPenalty(p))
		require.Equal(t, body, string(fields.encodeObject()))
	}
}
