package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// load is an open-loop workload: arrivals never wait for responses.
type load struct {
	*client
	ctx   context.Context
	group sync.WaitGroup
	// shardCount is that of the latest `floorguard status`.
	shardCount atomic.Int64
}

// RunLoad offers the plan's workload until ctx ends, waits for the open attempts, and records them in directory.
// If tenantNames are given, it runs only those tenants. The load that has the first tenant also polls the cluster, changes contracts and keys, moves tenants, and exports the audit log.
func RunLoad(ctx context.Context, plan *Plan, directory string, seed uint64, tenantNames ...string) error {
	attempts, attemptsError := createLineWriter(directory, attemptsFile)
	samples, samplesError := createLineWriter(directory, samplesFile)
	changes, changesError := createLineWriter(directory, changesFile)
	moves, movesError := createLineWriter(directory, movesFile)
	if err := errors.Join(attemptsError, samplesError, changesError, movesError); err != nil {
		return err
	}
	l := &load{client: newClient(plan, attempts), ctx: ctx}
	offeredRPS := 0
	for i, tenant := range plan.Tenants {
		if len(tenantNames) > 0 && !slices.Contains(tenantNames, tenant.Name) {
			continue
		}
		offeredRPS += tenant.OfferedRPS
		l.group.Go(func() { l.generateArrivals(tenant, rand.New(rand.NewPCG(seed, uint64(i)))) })
		if i == 0 {
			l.group.Go(func() { l.pollShortfall(samples, "status", l.readStatusShortfall) })
			l.group.Go(func() { l.pollShortfall(samples, "metrics", l.readMetricsShortfall) })
			l.group.Go(func() { l.changeContracts(changes, directory) })
			l.group.Go(l.sendPeriodicRequests)
			if plan.MoveInterval > 0 {
				l.group.Go(func() { l.moveTenants(moves, rand.New(rand.NewPCG(seed, uint64(len(plan.Tenants))))) })
			}
			l.group.Go(func() {
				for l.waitFor(exportInterval) {
					_ = plan.continueExport(ctx, directory) // It fails without a majority, and Collect completes it.
				}
			})
		}
	}
	l.group.Go(func() { l.collectGarbage(offeredRPS) })
	l.group.Wait()
	return errors.Join(attempts.file.Close(), samples.file.Close(), changes.file.Close(), moves.file.Close())
}

// waitFor sleeps for duration and reports whether the load is still running.
func (l *load) waitFor(duration time.Duration) bool {
	select {
	case <-l.ctx.Done():
	case <-time.After(duration):
	}
	return l.ctx.Err() == nil
}

func (l *load) generateArrivals(tenant Tenant, random *rand.Rand) {
	interval := time.Second / time.Duration(tenant.OfferedRPS)
	next := time.Now()
	for count := 0; ; count++ {
		switch {
		case tenant.Shape == shapeEven:
			next = next.Add(interval)
		case tenant.Shape == shapePoisson:
			next = next.Add(time.Duration(random.ExpFloat64() * float64(interval)))
		case count%tenant.OfferedRPS == 0:
			next = next.Truncate(time.Second).Add(time.Second + time.Duration(random.Int64N(int64(time.Second))))
		}
		if !l.waitFor(time.Until(next)) {
			return
		}
		r := request{tenant: tenant, id: makeRequestID(count), outputTokens: 2 + random.IntN(10)}
		r.serverFailure = getServerFailure(tenant, count)
		requestRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		l.group.Go(func() { l.runRequest(r, requestRandom) })
	}
}

// makeRequestID returns a UUIDv7 for every third request, because a moved tenant's UUIDv7s are routed by their time.
// A seventh of those are dated up to 20 s ago. The other IDs are equal in all tenants, so they collide across tenants.
func makeRequestID(requestIndex int) string {
	switch {
	case requestIndex%21 == 0:
		return formatUUIDv7(time.Now().Add(-time.Duration(requestIndex%20)*time.Second), int64(requestIndex))
	case requestIndex%3 == 0:
		return formatUUIDv7(time.Now(), int64(requestIndex))
	}
	return fmt.Sprint("r/", requestIndex, "?")
}

// formatUUIDv7 returns a UUIDv7 in which, as in the other IDs, the last decimal digit of serial is the next to last character.
func formatUUIDv7(created time.Time, serial int64) string {
	milliseconds := created.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%011d0", milliseconds>>16, milliseconds&0xffff, serial)
}

// getServerFailure makes the model server fail all requests of a best-effort tenant in 2 s of every 20.
// The workers must stay in service, or the rules of P1 and P2 fail.
func getServerFailure(tenant Tenant, requestIndex int) string {
	if tenant.FloorRPS > 0 {
		return ""
	}
	switch requestIndex / tenant.OfferedRPS % 20 {
	case 4:
		return failureStatus
	case 5:
		return failureAbort
	}
	return ""
}

// runRequest plays one client's behaviour for one request ID.
func (l *load) runRequest(r request, random *rand.Rand) {
	gatewayIndex := min(random.IntN(len(l.plan.GatewayURLs)), random.IntN(len(l.plan.GatewayURLs))) // skewed to gateway-1
	if r.tenant.FloorRPS == 0 {
		r.outputTokens *= 4
		if random.IntN(100) == 0 {
			r.outputTokens = 400
		}
	}
	streamPercent, abandonPercent := 25, 3
	if r.tenant.Model == ModelLong {
		enlargeRequest(&r, random)
		if random.IntN(5) == 0 {
			l.leaveStreamEarly(r, gatewayIndex, random.IntN(2) == 0)
			return
		}
		streamPercent, abandonPercent = 50, 10
	}
	mode := random.IntN(100)
	r.stream = mode < streamPercent
	r.abandon = mode < abandonPercent
	r.async = mode >= 85
	switch behaviour := random.IntN(100); {
	case behaviour < 8:
		delay := time.Duration(random.IntN(3)*random.IntN(10)) * time.Millisecond
		l.group.Go(func() { time.Sleep(delay); l.postCompletion(kindDuplicate, r, gatewayIndex+1) })
	case behaviour < 11:
		delay := time.Duration(random.IntN(30)) * time.Millisecond
		l.group.Go(func() { time.Sleep(delay); l.queryRequest(kindCancel, http.MethodDelete, r, gatewayIndex+1, 0) })
	case behaviour < 14:
		l.group.Go(func() { l.sendCrossTenantQueries(r, gatewayIndex) })
	case behaviour < 16:
		invalid := makeInvalidRequest(r, random)
		l.group.Go(func() { l.postCompletion(kindInvalid, invalid, gatewayIndex) })
	}
	a := l.postCompletion(kindNew, r, gatewayIndex)
	for retryCount := 0; retryCount < 3 && isRetryDue(a, r) && l.waitFor(time.Duration(random.IntN(400))*time.Millisecond); retryCount++ {
		gatewayIndex++
		a = l.postCompletion(kindRetry, r, gatewayIndex)
	}
	if a.Status == http.StatusAccepted {
		a = l.queryRequest(kindLookup, http.MethodGet, r, gatewayIndex+1, 5*time.Second)
	}
	if random.IntN(10) != 0 || !l.waitFor(time.Duration(random.ExpFloat64()*float64(8*time.Second))) {
		return
	}
	if a.State != "completed" { // The ID may be free, and its tenant may have moved since. Two gateways then race for it.
		l.group.Go(func() { l.postCompletion(kindDuplicate, r, gatewayIndex+1) })
	}
	if a.State == "completed" && random.IntN(3) == 0 {
		r.outputTokens++
		r.expectedCode = "request_id_conflict"
		l.postCompletion(kindChangedBody, r, gatewayIndex+2)
		return
	}
	l.postCompletion(kindDuplicate, r, gatewayIndex+2)
}

// isRetryDue retries a lost or retryable attempt. Refusals are retried for a tenth of the IDs, to keep the load bounded.
func isRetryDue(a Attempt, r request) bool {
	if a.Code == "overloaded" || a.Code == "capacity_shortfall" {
		return r.id[len(r.id)-2] == '0'
	}
	return a.TransportError != "" || a.ShouldRetry
}

// sendCrossTenantQueries runs r again under an ID that only its tenant uses, while another tenant cancels and looks up that ID.
func (l *load) sendCrossTenantQueries(r request, gatewayIndex int) {
	r.id = "private-" + r.tenant.Name + "-" + r.id
	r.stream = false
	r.abandon = false
	r.async = true
	if l.postCompletion(kindNew, r, gatewayIndex).Ticket == "" {
		return
	}
	for i, tenant := range l.plan.Tenants {
		if tenant.Name == r.tenant.Name {
			r.tenant = l.plan.Tenants[(i+r.outputTokens%(len(l.plan.Tenants)-1)+1)%len(l.plan.Tenants)]
			r.expectedCode = "request_not_found"
			break
		}
	}
	l.queryRequest(kindCrossTenant, http.MethodDelete, r, gatewayIndex, 0)
	l.queryRequest(kindCrossTenant, http.MethodGet, r, gatewayIndex+1, 0)
}

func makeInvalidRequest(r request, random *rand.Rand) request {
	r.id = "invalid-" + r.id
	switch random.IntN(4) {
	case 0:
		r.expectedCode = "invalid_request"
	case 1:
		r.expectedCode, r.tenant.APIKey = "invalid_api_key", "fgk_unknown"
	case 2:
		r.expectedCode, r.tenant.Model = "model_not_found", "unknown"
	default:
		r.expectedCode, r.id = "request_id_expired", formatUUIDv7(time.Now().Add(-48*time.Hour), random.Int64N(1e11))
	}
	return r
}

// pollShortfall records what read returns, twice a second. A nil result means that the source gave no current answer.
func (l *load) pollShortfall(samples *lineWriter, source string, read func() map[string]int) {
	for l.waitFor(500 * time.Millisecond) {
		start := time.Now()
		if shortfall := read(); shortfall != nil {
			samples.writeLine(Sample{Source: source, Start: start, End: time.Now(), Shortfall: shortfall})
		}
	}
}

func (l *load) readStatusShortfall() map[string]int {
	var status struct {
		Stale  bool
		Shards []struct{}
		Models []struct {
			Name         string
			ShortfallRPS int `json:"shortfall_rps"`
		}
	}
	output, err := l.plan.runCommand(l.ctx, "status", "--json", "--timeout", "2s")
	if err != nil || json.Unmarshal(output, &status) != nil || status.Stale {
		return nil
	}
	l.shardCount.Store(int64(len(status.Shards)))
	shortfall := map[string]int{}
	for _, model := range status.Models {
		shortfall[model.Name] = model.ShortfallRPS
	}
	return shortfall
}

var shortfallMetric = regexp.MustCompile(`(?m)^floorguard_shortfall_rps\{.*model="(\w+)".*\} (\d+)$`)

// readMetricsShortfall returns the maximum over the guards that answer, as the documented alert does.
// It returns nil if none has a current catalog, as readStatusShortfall does for a stale status.
func (l *load) readMetricsShortfall() map[string]int {
	var shortfall map[string]int
	metricsClient := http.Client{Timeout: 300 * time.Millisecond}
	for _, opsURL := range l.plan.GuardOpsURLs {
		response, err := metricsClient.Get(opsURL + "/metrics")
		if err != nil {
			continue
		}
		text, err := io.ReadAll(response.Body)
		if errors.Join(err, response.Body.Close()) != nil {
			continue
		}
		for _, match := range shortfallMetric.FindAllStringSubmatch(string(text), -1) {
			if shortfall == nil {
				shortfall = map[string]int{}
			}
			value, _ := strconv.Atoi(match[2]) // The pattern matched digits.
			shortfall[match[1]] = max(shortfall[match[1]], value)
		}
	}
	return shortfall
}
