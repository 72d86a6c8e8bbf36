package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// These are stated here so that a change of the product's constants does not weaken the check.
const (
	windowsPerMinute = 60
	suspensionDelay  = time.Second + maxClockError
)

// DrawLimitScenario returns a scenario whose tenants have limits, some of them below their floors.
func DrawLimitScenario(seed uint64) Scenario {
	drawn := DrawScenario(seed)
	s := &simulation{random: rand.New(rand.NewPCG(seed, 2))}
	drawn.LoadFactors = []float64{1, 2, 4}
	for index := range drawn.TenantCount {
		limits := catalog.Limits{
			RequestsPerSecond: drawElement[uint32](s, 0, 1, 3),
			MaxConcurrency:    drawElement[uint32](s, 0, 0, 1, 3),
			TokensPerMinute:   drawElement[uint64](s, 0, 0, 200, 2000),
		}
		if index < len(drawn.Floors) && limits.RequestsPerSecond != 0 {
			limits.RequestsPerSecond += drawn.Floors[index] - 1
		}
		drawn.Limits = append(drawn.Limits, limits)
	}
	return drawn
}

// toggleSuspension suspends and resumes the last tenant, which has no contract, until the faults end.
func (s *simulation) toggleSuspension() {
	if s.Limits == nil || s.now >= s.faultsEnd {
		return
	}
	spec := s.buildTenantSpecs(nil)[s.TenantCount-1]
	spec.Suspended = s.drawPercent(30)
	s.submitCommand(control.ApplyTenants([]control.TenantSpec{spec}, false))
	s.scheduleExternal(s.drawDuration(0, 3*time.Second), s.toggleSuspension)
}

// isSuspendedThroughout reports whether the tenant is suspended in the catalogs in force from one time until another.
func (h *history) isSuspendedThroughout(id protocol.TenantID, from, until protocol.Time) bool {
	for index := len(h.catalogs) - 1; index >= 0; index-- {
		committed := h.catalogs[index]
		if tenant := committed.GetTenant(id); committed.Time <= until && (tenant == nil || !tenant.Suspended) {
			return false
		} else if committed.Time <= from {
			break
		}
	}
	return true
}

// tenantLoad is what a tenant's limits count.
type tenantLoad struct{ requests, openTickets, billedTokens, openTokens uint64 }

// sumLoad reads the decisions so far. It counts the requests of window, and the bills of the minute up to now.
func (a *audit) sumLoad(tenant protocol.TenantID, window, now protocol.Window) (load tenantLoad) {
	for index := range a.decisions {
		logged := &a.decisions[index]
		if logged.tenant != tenant || logged.cause != protocol.CodeNone {
			continue
		}
		if logged.window == window && logged.class != protocol.Assured {
			load.requests++
		}
		if logged.closedIndex == 0 {
			load.openTickets++
			load.openTokens += uint64(logged.size.PromptTokens + logged.size.MaxTokens)
		} else if logged.outcome.Billed && logged.closedWindow > now-windowsPerMinute {
			load.billedTokens += uint64(logged.outcome.PromptTokens + logged.outcome.CompletionTokens)
		}
	}
	return load
}

// checkLimits checks that a new request outside the floor is refused as rate_limited exactly if a limit is reached.
// It precedes the decision's entry in a.decisions.
func (a *audit) checkLimits(logged *record.Decision) {
	sent := &logged.Attempt
	isOutsideFloor := logged.Cause == protocol.CodeOverloaded || logged.Cause == protocol.CodeRateLimited ||
		logged.Cause == protocol.CodeNone && logged.Class != protocol.Assured
	if a.scenario.Limits == nil || !isOutsideFloor {
		return
	}
	limits, window := a.scenario.Limits[sent.Tenant-1], sent.Arrival.Window()
	load := a.sumLoad(sent.Tenant, window, a.header.Time.Window())
	if contract := a.findLastCatalog(a.version).
		Plans.FindPlan(window).
		FindContract(sent.Tenant, sent.Model); contract != nil {
		load.requests += uint64(contract.FloorRPS)
	}
	isReached := limits.RequestsPerSecond != 0 && load.requests >= uint64(limits.RequestsPerSecond) ||
		limits.MaxConcurrency != 0 && load.openTickets >= uint64(limits.MaxConcurrency) ||
		limits.TokensPerMinute != 0 && load.billedTokens+load.openTokens >= limits.TokensPerMinute
	if isReached != (logged.Cause == protocol.CodeRateLimited) {
		a.fail(Limits, "decision %d-%d has cause %q: %+v of %+v", a.shard, logged.ID, logged.Cause, load, limits)
	}
	arrival := min(sent.Arrival, a.header.Time) // A stamp can be ahead after the guards' clocks have moved back.
	if a.isSuspendedThroughout(sent.Tenant, arrival.Add(-suspensionDelay), a.header.Time) {
		a.fail(Limits, "decision %d-%d is of a suspended tenant", a.shard, logged.ID)
	}
}

// checkLimitAnswer checks that no later request was admitted outside the floor before the window that a refusal names.
func (c *checker) checkLimitAnswer(answered *attempt) {
	until := answered.Status.Limit.Until
	if until == 0 || answered.EndReason != lifecycle.EndShed && answered.Status.State != protocol.StateRefused {
		return
	}
	for _, logged := range c.audits[answered.Shard].decisions {
		window := logged.window
		if answered.Status.Limit.Kind == protocol.LimitTokens {
			window = logged.decidedWindow
		}
		if logged.tenant == answered.request.tenant && logged.cause == protocol.CodeNone &&
			logged.class != protocol.Assured && logged.decidedAt > answered.finishedAt &&
			window >= answered.Attempt.Arrival.Window() && window < until {
			c.fail(Limits, "%v is refused until window %d, but the log then admits %+v", answered, until, logged)
		}
	}
}
