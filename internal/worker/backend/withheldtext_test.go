package backend

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestPreemptibleUnaryResponseOfLlamaCppKeepsItsEnd(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"grammar"}
	f := startFixture(t, config, 2, time.Second)
	for _, fields := range []string{
		`"prompt":"a","stop":["abd"]`, `"prompt":"a","stop":"xabd","n":2`, `"prompt":["a","b","c"],"stop":["bc","cd"]`,
		`"prompt":"a","stop":["abd"],"temperature":1,"seed":1`, `"prompt":"a","stop":["c"]`,
	} {
		for maxTokens := 1; maxTokens <= 5; maxTokens++ {
			body := fmt.Sprintf(`{%s,"grammar":"root ::= \"xabc\"","max_tokens":%d}`, fields, maxTokens)
			request := message{path: protocol.EndpointPaths[protocol.EndpointCompletions], body: []byte(body)}
			expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
			require.NoError(t, err)
			actual, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
			require.True(t, actual.Outcome.Billed, "%s: %s", body, actual.Body)
			require.JSONEq(t, gjson.GetBytes(expected.body, "choices").Raw, gjson.GetBytes(actual.Body, "choices").Raw, body)
		}
	}
}

func TestUnaryRequestThatIsCutWithinAStopStringCompletes(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"grammar"}
	f := startFixture(t, config, 2, time.Second)
	for index, expectedPattern := range []string{"^x?$", "^xy$", "^xya?$", "^xy(ab)?$", "^xyabc$", "^xyabc$"} {
		result, _ := f.runChat(
			llamaChat + fmt.Sprintf(`"grammar":"root ::= \"xyabc\"","stop":["xz","abd"],"n":2,"max_tokens":%d}`, index+1))
		require.True(t, result.Outcome.Billed, "max_tokens %d: %s", index+1, result.Body)
		require.Regexp(t, expectedPattern, gjson.GetBytes(result.Body, "choices.1.message.content").Str)
	}
	for _, token := range []string{"1", "229"} { // BOS has no text, and token 229 is a lead byte.
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","stop":["###"],"max_tokens":1,"logit_bias":{"`+token+`":100}}`))
		require.True(t, result.Outcome.Billed, "token %s: %s", token, result.Body)
	}
}

func TestPreemptibleUnaryChatOfLlamaCppKeepsItsEnd(t *testing.T) {
	t.Parallel()
	const reason = "the response lacks the start of a stop string"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config, _ := startLlamaServer(t)
		config.ExtraFields = []string{"grammar"}
		f := startFixture(t, config, 2, time.Second)
		result, _ := f.runChat(llamaChat + `"grammar":"root ::= \"xabc\"","stop":["abd"],"max_tokens":3}`)
		require.True(t, result.Outcome.Billed)
		require.Equal(t, "xab", gjson.GetBytes(result.Body, "choices.0.message.content").Str, reason)
	})
}
