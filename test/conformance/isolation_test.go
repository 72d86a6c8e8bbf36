package conformance_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

var rejectedJobsPattern = regexp.MustCompile(`(?m)^\w+jobs_rejected_total\S* (\d+)$`)

// countRejectedJobs returns how many requests the workers have returned unstarted.
func (c *cluster) countRejectedJobs() (total int) {
	for _, node := range c.GetFile().ListNodes(pki.RoleWorker) {
		response, err := c.client.Get(node.OpsURL + "/metrics")
		require.NoError(c, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		require.NoError(c, response.Body.Close())
		count, err := strconv.Atoi(rejectedJobsPattern.FindStringSubmatch(string(metrics))[1])
		require.NoError(c, err)
		total += count
	}
	return total
}

// listRejectionBatchSizes groups the fenced unassign records of the audit log. A batch has the assignments
// that were all open on one worker when the guard logged the first of their rejections.
func (c *cluster) listRejectionBatchSizes() (sizes []int) {
	output, err := exec.CommandContext(c.Context(), os.Args[0], "audit", "export", "--cluster", c.GetFilePath()).Output()
	require.NoError(c, err)
	type batch struct{ sizeIndex, firstRecordIndex int }
	latestBatches := map[string]batch{} // by worker
	assignIndexes := map[string]int{}   // by ticket
	for index, line := range strings.Split(string(output), "\n") {
		record := gjson.Parse(line)
		ticket, worker := record.Get("id").Str, record.Get("worker").Str
		switch record.Get("type").Str {
		case "assign":
			assignIndexes[ticket] = index
		case "unassign":
			if !record.Get("fenced").Bool() {
				continue // The worker never received this assignment.
			}
			require.Contains(c, assignIndexes, ticket)
			if assignIndexes[ticket] >= latestBatches[worker].firstRecordIndex {
				latestBatches[worker] = batch{sizeIndex: len(sizes), firstRecordIndex: index}
				sizes = append(sizes, 0)
			}
			sizes[latestBatches[worker].sizeIndex]++
		}
	}
	return sizes
}

// Every fourth request has a large body or a long prefill that its size does not show.
func TestLongPrefillsDoNotMakeWorkersReturnRequests(t *testing.T) {
	t.Parallel()
	const slots, rateRPS = 24, 20
	var urls []string
	for range 2 {
		_, url := startMock(t, mockserver.Config{Slots: slots, TokenInterval: 20 * time.Millisecond})
		urls = append(urls, url)
	}
	c := startCluster(t, pool{urls: urls, slots: slots, capacityRPS: 30, floorRPS: 2 * rateRPS, deadline: 2 * time.Second})
	image := `"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,` +
		strings.Repeat("A", 600_000) + `"}}]}],`
	requestCount := 0
	drawCall := func() call {
		requestCount++
		prompt, user := greeting, ""
		if requestCount > 3*rateRPS && requestCount%4 == 0 {
			prompt, user = []string{greeting, image}[requestCount/4%2], mockserver.UserLongPrefill
		}
		fields := fmt.Sprintf(`%s"max_tokens":10,"stream":true,"user":%q`, prompt, user)
		return call{tenant: assured, path: chatPath, fields: fields}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
	defer cancel()
	offerLoad(ctx, rateRPS, drawCall, func(request call) {
		result := c.sendCall(request)
		assert.True(t, result.isDone, result.body.Raw)
	})
	rejectedCount := c.countRejectedJobs()
	batchSizes := c.listRejectionBatchSizes()
	t.Logf("%d of %d requests were returned, in batches of %v", rejectedCount, requestCount, batchSizes)
	// An alarm has a duration, in which two requests arrive at rateRPS. A process that was
	// descheduled sends its backlog at once, and a worker with an alarm must reject all of it.
	loggedCount, backlogCount := 0, 0
	for _, size := range batchSizes {
		loggedCount += size
		backlogCount += max(size-2, 0)
	}
	// A fenced record that jobs_rejected_total does not include must not reduce rejectedCount.
	rejectedCount -= max(backlogCount-max(loggedCount-rejectedCount, 0), 0)
	assert.LessOrEqual(t, rejectedCount, 8, "two alarms on each worker, each for at most two requests")
}

// newPromptCall has a prompt that no cache knows.
func newPromptCall(tenant string, wordCount int) call {
	text := uuid.NewString() + strings.Repeat(" words", wordCount)
	fields := fmt.Sprintf(`"messages":[{"role":"user","content":%q}],"max_tokens":4`, text)
	return call{tenant: tenant, path: chatPath, fields: fields}
}

// ollamaPromptWords take Ollama several seconds.
const ollamaPromptWords = 600

// Ollama reads a cancelled prompt to its end, and delays every slot meanwhile.
func TestOllamaGetsLongBestEffortPromptsOnlyOnASpareWorker(t *testing.T) {
	const deadline = time.Second
	for workerCount, hasSpareWorker := range map[int]bool{1: false, 2: true} {
		t.Run(fmt.Sprint("workers=", workerCount), func(t *testing.T) {
			var urls []string
			for range workerCount {
				urls = append(urls, startOllama(t).url)
			}
			c := startCluster(t, pool{urls: urls, slots: serverSlots, capacityRPS: 100, floorRPS: 10, deadline: deadline})
			var completedCount atomic.Int64
			var load sync.WaitGroup
			for range 2 {
				load.Go(func() {
					if c.sendCall(newPromptCall(bestEffort, ollamaPromptWords)).isDone {
						completedCount.Add(1)
					}
				})
			}
			time.Sleep(200 * time.Millisecond)
			c.assertFloorIsServed("beside long prompts", 8, deadline)
			load.Wait()
			assert.Equal(t, hasSpareWorker, completedCount.Load() > 0)
		})
	}
}

func TestOllamaKeepsDeadlinesBesideManyShorterPrompts(t *testing.T) {
	const deadline = time.Second
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 100, floorRPS: 10, deadline: deadline,
	})
	wordCount := ollamaPromptWords
	for !c.sendCall(newPromptCall(bestEffort, wordCount)).isDone {
		wordCount = wordCount * 9 / 10
		require.Positive(t, wordCount)
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	var completedCount atomic.Int64
	for range 2 * serverSlots {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if c.sendCall(newPromptCall(bestEffort, wordCount)).isDone {
					completedCount.Add(1)
				}
			}
		})
	}
	for range 8 {
		time.Sleep(200 * time.Millisecond)
		fields := greeting + `"max_tokens":100,"frequency_penalty":0.1`
		result := c.requireCompletion(call{tenant: assured, path: chatPath, fields: fields})
		assert.Less(t, result.latency, deadline)
	}
	assert.Greater(t, completedCount.Load(), int64(1))
}

func TestCancelledPromptKeepsItsSlotWhileOllamaReadsIt(t *testing.T) {
	s := startOllama(t)
	c := startCluster(
		t,
		pool{urls: []string{s.url}, slots: serverSlots, capacityRPS: 20, floorRPS: 10, deadline: time.Minute},
	)
	const cancelAfter = 200 * time.Millisecond
	start := time.Now().Add(cancelAfter)
	accepted := c.sendAndCancel(newPromptCall(assured, ollamaPromptWords), cancelAfter)
	assert.False(t, c.getBill(assured, accepted).isBilled)
	slotTime := time.Since(start)

	next := c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":25`})
	t.Logf("the slot was free after %s, and the next request took %s", slotTime, next.latency)
	assert.Less(t, next.latency, slotTime/2, "the server is idle once the slot is free")
}

// Four small contracts fill the worker with requests that omit max_tokens and would run for 10 s.
func TestContractsWithoutAWholeSlotDelayNoOtherContract(t *testing.T) {
	t.Parallel()
	const outputTokens, deadline = 2000, time.Second
	for name, test := range map[string]struct {
		dialect     mockserver.Dialect
		warmupCount int
	}{
		"vllm": {mockserver.VLLM, 20}, "sglang": {mockserver.SGLang, 20}, "untrained cost model": {mockserver.VLLM, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock, url := startMock(t, mockserver.Config{
				Dialect: test.dialect, TokenInterval: 5 * time.Millisecond, DefaultMaxTokens: outputTokens,
			})
			p := pool{urls: []string{url}, slots: serverSlots, capacityRPS: 40, floorRPS: 25, deadline: deadline}
			for index := range serverSlots {
				p.otherTenants += fmt.Sprintf(", {name: small-%d, contracts: [{model: %s, floor_rps: 1, "+
					"deadline_ms: 1000, max_request_tokens: 30}]}", index, publicModel)
			}
			c := startCluster(t, p)
			for range test.warmupCount {
				c.requireCompletion(newUserCall("", false))
			}
			results := make(chan reply, serverSlots)
			for index := range serverSlots {
				go func() {
					results <- c.sendCall(call{tenant: fmt.Sprint("small-", index), path: chatPath, fields: greeting + `"n":1`})
				}()
			}
			testsupport.WaitUntil(t, waitTimeout, pollInterval, "the worker is full", func() bool {
				return mock.CountRunningSequences() == serverSlots
			})
			time.Sleep(2 * deadline)
			assert.Less(t, c.requireCompletion(newUserCall("", false)).latency, deadline)

			preemptedCount := 0
			for range serverSlots {
				result := <-results
				assert.Equal(t, "assured", result.header.Get("Floorguard-Class"))
				if result.body.Get("error.code").Str == "preempted" {
					preemptedCount++
				} else {
					assert.Equal(t, outputTokens, result.tokenCount, "no output is truncated")
				}
			}
			assert.Equal(t, 1, preemptedCount)
		})
	}
}

// The server has far more slots than the worker declares, so only the worker limits what runs.
func TestCancellationsNeverExceedTheSlots(t *testing.T) {
	t.Parallel()
	for _, ignoresCloses := range []bool{false, true} {
		t.Run(fmt.Sprint("ignoresCloses=", ignoresCloses), func(t *testing.T) {
			t.Parallel()
			c, mock := startMockCluster(t, mockserver.Config{
				Slots: 256, TokenInterval: 2 * time.Millisecond, IgnoreCloses: ignoresCloses,
			})
			request := call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":200`}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			offerLoad(ctx, 80, func() call { return request }, func(request call) {
				c.sendAndCancel(request, 100*time.Millisecond)
			})
			assert.Equal(t, serverSlots, mock.GetMaxRunningSequences())
		})
	}
}

// sendAndCancel returns the reply that has the request's ticket. It may run on any goroutine.
func (c *cluster) sendAndCancel(request call, delay time.Duration) reply {
	request.header = http.Header{"Prefer": {"respond-async"}}
	accepted := c.sendCall(request)
	assert.Equal(c, http.StatusAccepted, accepted.status)
	time.Sleep(delay)
	response, err := c.sendHTTP(c.Context(), request.tenant, http.MethodDelete, accepted.header.Get("Location"), "", nil)
	if assert.NoError(c, err) {
		assert.NoError(c, response.Body.Close())
	}
	return accepted
}

// The grammar of this schema of about 700 bytes is over 32 KiB.
func TestOllamaServesAShortSchemaWithALongGrammar(t *testing.T) {
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 20, floorRPS: 10, deadline: time.Minute,
	})
	var properties []string
	for index := range 8 {
		properties = append(properties,
			fmt.Sprintf(`"field%d":{"type":"integer","minimum":-9007199254740991,"maximum":9007199254740991}`, index))
	}
	schema := `{"type":"object","properties":{` + strings.Join(properties, ",") + `}}`
	c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting +
		`"max_tokens":2,"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":` + schema + `}}`})
}

// The grammar of this schema is over 32 KiB, and over four times as long as the schema.
func TestOllamaServesASchemaWithManyProperties(t *testing.T) {
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 20, floorRPS: 10, deadline: time.Minute,
	})
	var properties []string
	for index := range 300 {
		properties = append(properties, fmt.Sprintf(`"field%d":{"type":"string"}`, index))
	}
	schema := `{"type":"object","properties":{` + strings.Join(properties, ",") + `}}`
	c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting +
		`"max_tokens":2,"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":` + schema + `}}`})
}

func TestOllamaServesALongGrammarInAnySpelling(t *testing.T) {
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 20, floorRPS: 10, deadline: time.Minute,
	})
	// The long name is part of each rule's name, so the grammar is over 32 KiB and 20 times as long as the schema.
	var properties []string
	for index := range 20 {
		properties = append(properties, fmt.Sprintf(`"%d":{"const":1}`, index))
	}
	schema := `{"properties":{"` + strings.Repeat("a", 900) + `":{"properties":{` + strings.Join(properties, ",") + `}}}}`
	for _, format := range []string{
		`{"type":"json_schema","json_schema":{"schema":%s}}`,
		`{"type":"json_schema","json_schema":{"Schema":%s}}`,
		`{"TYPE":"json_schema","JSON_ſchema":{"schema":%s},"json_schema":{}}`,
		`{"type":"json_schema","json_schema":{"schema":{"const":1},"schema":%s}}`,
	} {
		fields := greeting + `"max_tokens":2,"response_format":` + fmt.Sprintf(format, schema)
		c.requireCompletion(call{tenant: assured, path: chatPath, fields: fields})
	}
}

func TestOllamaServesASchemaWithManyWideIntegers(t *testing.T) {
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 20, floorRPS: 10, deadline: time.Minute,
	})
	// The digit 8 in a lower bound gives the longest rule.
	for _, bounds := range []string{
		`"minimum":-9007199254740991,"maximum":9007199254740991`, `"maximum":898989898989898989`,
		`"minimum":1888888888888888,"maximum":9888888888888888`, `"minimum":-909090909090909090`,
		`"minimum":555555555555555`, `"maximum":-555555555555555`, `"minimum":-8888,"maximum":8888`,
	} {
		schema := `{"prefixItems":[` + strings.Repeat(`{"type":"integer",`+bounds+`},`, 100) + `{}]}`
		c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting +
			`"max_tokens":2,"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":` + schema + `}}`})
	}
}

// The test model has a token for each byte, so the prompt takes twice as long as an ASCII one that is refused.
func TestOllamaGetsNoLongBestEffortPromptBeyondASCII(t *testing.T) {
	c := startCluster(t, pool{
		urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 100, floorRPS: 10, deadline: time.Second,
	})
	wordCount := ollamaPromptWords
	for !c.sendCall(newPromptCall(bestEffort, wordCount)).isDone {
		wordCount = wordCount * 9 / 10
		require.Positive(t, wordCount)
	}
	fields := `"messages":[{"role":"user","content":"` + strings.Repeat("😀", 4*wordCount) + `"}],"max_tokens":1`
	require.False(t, c.sendCall(call{tenant: bestEffort, path: chatPath, fields: fields}).isDone,
		"a prompt above the allowed delay has run")
}
