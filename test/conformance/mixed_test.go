package conformance_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/mockserver"
)

var seed = flag.Uint64("seed", 1, "seed of TestOnlyServerFailuresRemoveCapacity")

// misbehavingCalls are requests that fail, are large or are long, and say nothing about the server's health.
var misbehavingCalls = []call{
	{path: embeddingsPath, fields: `"input":"hello"`},
	{path: chatPath, fields: greeting + `"user":"` + mockserver.UserInternalError + `"`},
	{path: chatPath, fields: greeting + `"user":"` + mockserver.UserRateLimited + `"`},
	{path: chatPath, fields: greeting + `"user":"` + mockserver.UserAborted + `"`},
	{path: chatPath, fields: greeting + `"user":"` + mockserver.UserInvalid + `","stream":true`},
	{path: chatPath, fields: greeting + `"max_tokens":128000,"stream":true`, stopAfter: 2},
	{path: chatPath, fields: greeting + `"n":4,"max_tokens":300`},
	{
		path: chatPath,
		fields: `"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,` +
			strings.Repeat("A", 300_000) + `"}}]}]`,
	},
}

// offerLoad calls send at rateRPS, each time on a new goroutine with the result of drawCall, until ctx ends.
// It returns when all have finished.
func offerLoad(ctx context.Context, rateRPS int, drawCall func() call, send func(call)) {
	var group sync.WaitGroup
	defer group.Wait()
	ticker := time.NewTicker(time.Second / time.Duration(rateRPS))
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		request := drawCall()
		group.Go(func() { send(request) })
	}
}

// assertFloorIsServed offers rateRPS in-floor requests for two seconds, and checks P1 and P7 for each.
func (c *cluster) assertFloorIsServed(phase string, rateRPS int, deadline time.Duration) {
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
	defer cancel()
	offerLoad(ctx, rateRPS, func() call { return newUserCall("", false) }, func(request call) {
		result := c.sendCall(request)
		assert.Equal(c, "assured", result.header.Get("Floorguard-Class"), "%s: %s", phase, result.body.Raw)
		assert.True(c, result.isDone, "%s: %s", phase, result.body.Raw)
		assert.Less(c, result.latency, deadline, phase)
	})
}

// While a tenant misbehaves throughout, each kind of server failure removes exactly that server's
// capacity, and the other tenant keeps its floor and deadline on the rest.
func TestOnlyServerFailuresRemoveCapacity(t *testing.T) {
	const workerCount, slots, floorRPS, offeredRPS, deadline = 4, 8, 100, 70, time.Second
	var mocks []*mockserver.Server
	var urls []string
	for index := range workerCount {
		dialect := []mockserver.Dialect{mockserver.VLLM, mockserver.SGLang}[index%2]
		mock, url := startMock(t, mockserver.Config{Dialect: dialect, Slots: slots, TokenInterval: 10 * time.Millisecond})
		mocks = append(mocks, mock)
		urls = append(urls, url)
	}
	c := startCluster(t, pool{urls: urls, slots: slots, capacityRPS: 45, floorRPS: floorRPS, deadline: deadline})

	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	callRandom := rand.New(rand.NewPCG(*seed, 0))
	drawCall := func() call {
		request := misbehavingCalls[callRandom.IntN(len(misbehavingCalls))]
		request.tenant = bestEffort
		return request
	}
	load.Go(func() { offerLoad(ctx, 30, drawCall, func(request call) { c.sendCall(request) }) })
	load.Go(func() {
		offerLoad(ctx, 5, func() call { return newUserCall("", false) }, func(request call) { c.sendCall(request) })
	})
	c.assertLiveWorkersDuring(workerCount, func() {
		time.Sleep(3 * time.Second)
		c.assertFloorIsServed("no failure", offeredRPS, deadline)
	})

	random := rand.New(rand.NewPCG(*seed, 1))
	faults := []mockserver.Fault{
		mockserver.FaultModelNotFound, mockserver.FaultRateLimit, mockserver.FaultInternalError, mockserver.FaultHang,
	}
	for _, index := range random.Perm(len(faults)) {
		failed := mocks[random.IntN(workerCount)]
		failed.SetFault(faults[index])
		c.waitForLiveWorkers(workerCount - 1)
		c.assertLiveWorkersDuring(workerCount-1, func() {
			c.assertFloorIsServed(fmt.Sprint("fault ", faults[index]), offeredRPS, deadline)
		})
		failed.SetFault(mockserver.FaultNone)
		c.waitForLiveWorkers(workerCount)
	}

	// P2: two failures leave 90 requests/s for a floor of 100.
	mocks[0].SetFault(mockserver.FaultInternalError)
	mocks[1].SetFault(mockserver.FaultModelNotFound)
	c.waitForLiveWorkers(workerCount - 2)
	status, err := c.admin.GetStatus(t.Context())
	require.NoError(t, err)
	assert.EqualValues(t, 10, status.Models[0].ShortfallRPS)
	assert.Eventually(t, func() bool {
		result := c.sendCall(call{tenant: bestEffort, path: chatPath, fields: greeting + `"max_tokens":1`})
		return result.status != http.StatusOK && result.header.Get("Floorguard-Ticket") == ""
	}, 2*time.Second, pollInterval)
}
