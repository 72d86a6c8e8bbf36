package conformance_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const (
	assistantPrefill = `"messages":[{"role":"user","content":"a"},{"role":"assistant","content":"one two"}],`
	// The test model has one token for each byte: 229 is the lead byte 0xE2, and 133 the continuation byte 0x82.
	onlyLeadBytes, onlyContinuationBytes = `"logit_bias":{"229":100},`, `"logit_bias":{"133":100},`
)

// sendDirectAndProxied sends one request to the server and through the cluster. Each body is the whole response.
func (c *cluster) sendDirectAndProxied(s server, tenant, path, fields string) (direct, proxied reply) {
	readReply := func(response *http.Response, err error) reply {
		require.NoError(c, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		require.NoError(c, response.Body.Close())
		return reply{status: response.StatusCode, header: response.Header, body: gjson.Result{Raw: string(body)}}
	}
	const format = `{"model":%q,"temperature":0,%s}`
	directBody := strings.NewReader(fmt.Sprintf(format, serverModel, fields))
	proxiedBody := fmt.Sprintf(format, publicModel, fields)
	return readReply(c.client.Post(s.url+path, "application/json", directBody)),
		readReply(c.sendHTTP(c.Context(), tenant, http.MethodPost, path, proxiedBody, nil))
}

// concatenateDeltas joins each field of each choice's deltas, as OpenAI's Python library does even for the role.
func concatenateDeltas(stream string) map[string]string {
	fields := map[string]string{}
	for event := range strings.SplitSeq(stream, "data: ") {
		choice := gjson.Get(event, "choices.0")
		for name, value := range choice.Get("delta").Map() {
			fields[choice.Get("index").Raw+"."+name] += value.Str
		}
	}
	return fields
}

func TestLlamaCppResponsesEqualTheServersOwn(t *testing.T) {
	t.Parallel()
	s := startLlamaServer(t)
	c := startCluster(t, pool{
		urls: []string{s.url}, slots: serverSlots, capacityRPS: 50, floorRPS: 30, deadline: 10 * time.Second,
		workerFlags: []string{"--backend-extra-fields", "grammar"},
	})
	for name, fields := range map[string]string{
		"without echo":          `"echo":false`,
		"with echo":             `"echo":true`,
		"with echo and n":       `"echo":true,"n":2`,
		"with echo, then UTF-8": `"echo":true,"grammar":"root ::= \"€€\""`,
	} {
		c.runSubtest("stream "+name, func(c *cluster) {
			direct, proxied := c.sendDirectAndProxied(
				s,
				assured,
				chatPath,
				assistantPrefill+`"stream":true,"max_tokens":6,`+fields,
			)
			expected := concatenateDeltas(direct.body.Raw)
			require.NotEmpty(c, expected["0.content"])
			expected["0.role"] = "assistant" // The server omits it if the first token is incomplete UTF-8.
			assert.Equal(c, expected, concatenateDeltas(proxied.body.Raw))
			assert.NotContains(c, proxied.body.Raw, "prompt_progress")
			choiceCount := strings.Count(direct.body.Raw, `"finish_reason":"length"`)
			assert.Equal(c, 6*choiceCount, c.getBill(assured, proxied).completionTokens)
		})
	}
	// The bias forces 50 letters, and the penalty then a byte that is invalid UTF-8.
	const textThenInvalidByte = `"logit_bias":{"123":100,"133":50},"frequency_penalty":1,"repeat_last_n":64,"max_tokens":60`
	c.runSubtest("invalid text gives no free output", func(c *cluster) {
		_, streamed := c.sendDirectAndProxied(s, assured, chatPath, greeting+textThenInvalidByte+`,"stream":true`)
		text := concatenateDeltas(streamed.body.Raw)["0.content"]
		require.Greater(c, len(text), 30, streamed.body.Raw)
		assert.Contains(c, streamed.body.Raw, `"code":"invalid_output"`)
		assert.NotContains(c, streamed.body.Raw, "[DONE]")
		bill := c.getBill(assured, streamed)
		assert.True(c, bill.isBilled)
		assert.Equal(c, len(text), bill.completionTokens)

		direct, unary := c.sendDirectAndProxied(s, assured, chatPath, greeting+textThenInvalidByte)
		require.Contains(c, direct.body.Raw, text[:10])
		assert.NotContains(c, unary.body.Raw, text[:10])
		assert.False(c, c.getBill(assured, unary).isBilled)
	})
	tenants := []string{assured, bestEffort}
	for _, tenant := range tenants {
		c.runSubtest("unary truncated character after an echo/"+tenant, func(c *cluster) {
			direct, proxied := c.sendDirectAndProxied(s, tenant, chatPath, assistantPrefill+onlyLeadBytes+`"max_tokens":1`)
			assert.JSONEq(c, direct.body.Get("choices").Raw, proxied.body.Get("choices").Raw)
		})
	}
	for name, fields := range map[string]string{
		"partial stop string":           `"grammar":"root ::= \"xabc\"","stop":["abd"],"max_tokens":3`,
		"invalid bytes after some text": `"logit_bias":{"229":100},"max_tokens":3`,
	} {
		for path, prompt := range prompts {
			c.runSubtest("unary "+name+path, func(c *cluster) {
				direct, proxied := c.sendDirectAndProxied(s, assured, path, prompt+fields)
				assert.Equal(c, direct.status == http.StatusOK, c.getBill(assured, proxied).isBilled)
				assert.Equal(c, direct.body.Get("choices").Value(), proxied.body.Get("choices").Value())
			})
		}
	}
	for name, test := range map[string]struct {
		fields  string
		isValid bool
	}{
		"lead bytes":                  {onlyLeadBytes + `"max_tokens":4`, false},
		"lead bytes and n":            {onlyLeadBytes + `"max_tokens":16,"n":2`, false},
		"continuation bytes":          {onlyContinuationBytes + `"max_tokens":4`, false},
		"one lead byte":               {onlyLeadBytes + `"max_tokens":1`, true},
		"truncated first character":   {`"grammar":"root ::= \"😀\"","max_tokens":3`, true},
		"truncated later character":   {`"grammar":"root ::= \"a€€\"","max_tokens":6,"n":2`, true},
		"whole characters":            {`"grammar":"root ::= \"😀€\"","max_tokens":7`, true},
		"whole characters and an EOS": {`"grammar":"root ::= \"😀€\"","max_tokens":16`, true},
		"only a stop string":          {`"grammar":"root ::= \"€€a\"","stop":["€€"],"max_tokens":16`, true},
	} {
		for path, prompt := range prompts {
			for _, tenant := range tenants {
				c.runSubtest("unary "+name+path+"/"+tenant, func(c *cluster) {
					direct, proxied := c.sendDirectAndProxied(s, tenant, path, prompt+test.fields)
					require.Equal(c, test.isValid, direct.status == http.StatusOK, direct.body.Raw)
					assert.Equal(c, test.isValid, c.getBill(tenant, proxied).isBilled)
					if test.isValid {
						assert.JSONEq(c, direct.body.Get("choices").Raw, proxied.body.Get("choices").Raw)
					} else {
						assert.Equal(c, "invalid_output", proxied.body.Get("error.code").Str, proxied.body.Raw)
					}
				})
			}
		}
	}
}
