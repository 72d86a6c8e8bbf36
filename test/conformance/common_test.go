package conformance_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// TestEveryServer runs the same requests against each server.
func TestEveryServer(t *testing.T) {
	t.Parallel()
	for name, startServer := range serverStarters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startServer(t)
			c := startCluster(t, pool{
				urls: []string{s.url}, slots: serverSlots, capacityRPS: 50, floorRPS: 30, deadline: 300 * time.Millisecond,
				burst: 11,
			})
			c.assertLiveWorkersDuring(1, func() {
				c.runSubtest("idle slots are lent", checkIdleSlotsAreLent)
				c.runSubtest("completions are billed exactly", checkCompletionBills)
				c.runSubtest("max_completion_tokens is obeyed", checkMaxCompletionTokens)
				c.runSubtest("a stopped stream is billed", func(c *cluster) { checkStoppedStreamBills(c, s) })
				c.runSubtest("stopped streams lose no slot", checkStoppedStreamsLoseNoSlot)
				if s.hasBatches {
					c.runSubtest("all choices and prompts are billed", checkBatchBills)
				}
				c.runSubtest("tenant errors remove no capacity", func(c *cluster) { checkTenantErrors(c, s) })
			})
			c.runSubtest("a hang removes capacity", func(c *cluster) { checkHang(c, s) })
		})
	}
}

// prompts has a prompt field for each endpoint that generates.
var prompts = map[string]string{chatPath: greeting, completionsPath: `"prompt":"hello there",`}

func checkIdleSlotsAreLent(c *cluster) {
	status, err := c.admin.GetStatus(c.Context())
	require.NoError(c, err)
	c.Logf("lending: %q", status.Models[0].Lending)
	for range 10 {
		result := c.requireCompletion(call{tenant: bestEffort, path: chatPath, fields: greeting + `"max_tokens":4`})
		assert.Equal(c, "best_effort", result.header.Get("Floorguard-Class"))
	}
}

func checkCompletionBills(c *cluster) {
	for path, prompt := range prompts {
		unary := c.requireCompletion(call{tenant: assured, path: path, fields: prompt + `"max_tokens":10`})
		expected := bill{true, int(unary.body.Get("usage.prompt_tokens").Int()), 10}
		stream := c.requireCompletion(call{tenant: assured, path: path, fields: prompt + `"max_tokens":10,"stream":true`})
		assert.Positive(c, expected.promptTokens, path)
		for _, result := range []reply{unary, stream} {
			assert.Equal(c, 10, result.tokenCount, path)
			assert.Equal(c, expected, c.getBill(assured, result), path)
			assert.Equal(c, publicModel, result.body.Get("model").Str, path)
			assert.NotEmpty(c, result.header.Get("Date"), path)
		}
	}
}

func checkMaxCompletionTokens(c *cluster) {
	result := c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting + `"max_completion_tokens":5`})
	assert.Equal(c, 5, result.tokenCount)
}

func checkStoppedStreamBills(c *cluster, s server) {
	const maxTokens = 8000
	text := strings.Repeat("some words ", 100)
	longPrompts := map[string]string{
		chatPath:        fmt.Sprintf(`"messages":[{"role":"user","content":%q}],`, text),
		completionsPath: fmt.Sprintf(`"prompt":%q,`, text),
	}
	for path, prompt := range longPrompts {
		unary := c.requireCompletion(call{tenant: assured, path: path, fields: prompt + `"max_tokens":1`})
		promptTokens := int(unary.body.Get("usage.prompt_tokens").Int())
		// Ollama aborts a stream after 31 equal tokens, which the test model would generate without a penalty.
		fields := fmt.Sprintf(`%s"max_tokens":%d,"stream":true,"frequency_penalty":0.1`, prompt, maxTokens)
		result := c.sendCall(call{tenant: assured, path: path, fields: fields, stopAfter: 20})
		actual := c.getBill(assured, result)
		assert.True(c, actual.isBilled, path)
		assert.GreaterOrEqual(c, actual.completionTokens, max(result.tokenCount, 20), path)
		assert.Less(c, actual.completionTokens, maxTokens, path)
		if s.hasContinuousUsage {
			assert.Equal(c, promptTokens, actual.promptTokens, path)
		} else {
			assert.LessOrEqual(c, actual.promptTokens, promptTokens, path)
		}
	}
}

// checkStoppedStreamsLoseNoSlot stops many streams, and then requires tokens in every slot at the same time.
func checkStoppedStreamsLoseNoSlot(c *cluster) {
	const stoppedCountPerSlot = 25
	fields := greeting + `"max_tokens":16000,"stream":true,"frequency_penalty":0.1`
	var clients sync.WaitGroup
	for range serverSlots {
		clients.Go(func() {
			for index := range stoppedCountPerSlot {
				c.sendCall(call{tenant: assured, path: chatPath, fields: fields, stopAfter: 1 + index})
			}
		})
	}
	clients.Wait()

	ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
	defer cancel()
	var tokenCounts [serverSlots]atomic.Int64
	for slot := range serverSlots {
		clients.Go(func() {
			// A refused request is repeated, because the slot of a stopped stream is free only after the cancel delay.
			for ; ctx.Err() == nil && tokenCounts[slot].Load() == 0; time.Sleep(pollInterval) {
				c.countTokens(ctx, fields, &tokenCounts[slot])
			}
		})
	}
	assert.Eventually(c, func() bool {
		var before [serverSlots]int64
		for slot := range before {
			before[slot] = tokenCounts[slot].Load()
		}
		time.Sleep(pollInterval)
		for slot := range before {
			if tokenCounts[slot].Load() == before[slot] {
				return false
			}
		}
		return true
	}, 10*time.Second, time.Millisecond, "every slot generates tokens")
	cancel()
	clients.Wait()
	time.Sleep(time.Second) // for the slots to be free again
}

// countTokens adds the tokens of one stream to count as they arrive, until ctx ends.
func (c *cluster) countTokens(ctx context.Context, fields string, count *atomic.Int64) {
	body := fmt.Sprintf(`{"model":%q,"temperature":0,%s}`, publicModel, fields)
	response, err := c.sendHTTP(ctx, assured, http.MethodPost, chatPath, body, nil)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		count.Add(int64(len(gjson.Get(strings.TrimPrefix(lines.Text(), "data: "), "choices.0.delta.content").Str)))
	}
}

func checkBatchBills(c *cluster) {
	single := c.requireCompletion(call{tenant: assured, path: completionsPath, fields: `"prompt":"hello","max_tokens":1`})
	promptTokens := int(single.body.Get("usage.prompt_tokens").Int())
	cases := map[string]bill{
		`"prompt":"hello","n":3`:                                   {true, promptTokens, 30},
		`"prompt":[` + strings.Repeat(`"hello",`, 39) + `"hello"]`: {true, 40 * promptTokens, 400},
	}
	for fields, expected := range cases {
		for _, isStream := range []bool{false, true} {
			fields := fmt.Sprintf(`%s,"max_tokens":10,"stream":%t`, fields, isStream)
			result := c.requireCompletion(call{tenant: assured, path: completionsPath, fields: fields})
			assert.Equal(c, expected.completionTokens, result.tokenCount, fields)
			assert.Equal(c, expected, c.getBill(assured, result), fields)
		}
	}
	result := c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting + `"n":3,"max_tokens":10`})
	assert.Equal(c, 30, c.getBill(assured, result).completionTokens)
}

func checkTenantErrors(c *cluster, s server) {
	image := `"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,AAAA"}}]}],`
	for range 20 {
		invalid := c.sendCall(call{tenant: bestEffort, path: chatPath, fields: `"messages":"no list"`})
		assert.Equal(c, http.StatusBadRequest, invalid.status, invalid.body.Raw)
		assert.NotEmpty(c, invalid.body.Get("error.message").Str, invalid.body.Raw)
		embeddings := c.sendCall(call{tenant: bestEffort, path: embeddingsPath, fields: `"input":"hello"`})
		assert.Equal(c, s.hasEmbeddings, embeddings.isDone)
		if !s.hasEmbeddings {
			assert.Equal(c, http.StatusBadRequest, embeddings.status, embeddings.body.Raw)
		}
		c.sendCall(call{tenant: bestEffort, path: chatPath, fields: image + `"max_tokens":1`})
		c.sendCall(call{tenant: bestEffort, path: chatPath, fields: greeting + `"tools":[{"type":"x"}],"max_tokens":1`})
		c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":2`})
		time.Sleep(pollInterval)
	}
}

// checkHang stops the server before a large request, whose size must not delay the detection.
func checkHang(c *cluster, s server) {
	s.setHung(true)
	prompt := fmt.Sprintf(`"messages":[{"role":"user","content":%q}],`, strings.Repeat("word ", 60_000))
	results := make(chan reply, 1)
	go func() {
		results <- c.sendCall(call{tenant: assured, path: chatPath, fields: prompt + `"max_tokens":128000`})
	}()
	c.waitForLiveWorkers(0)
	result := <-results
	require.False(c, result.isDone)
	s.setHung(false)
	c.waitForLiveWorkers(1)
	require.Eventually(c, func() bool {
		return c.sendCall(call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":2`}).isDone
	}, waitTimeout, pollInterval)
}
