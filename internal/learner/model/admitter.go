package model

import "github.com/floorguard/floorguard/internal/protocol"

const (
	// maxQueueWait is the longest predicted wait of a best-effort request, in mean execution times.
	maxQueueWait = 0.5
	// Below drainedUtilization, the guard's queue is taken to be empty.
	drainedUtilization = 0.8
	// A tenant that got less than lightShare of the mean admitted work per tenant is never refused.
	lightShare = 0.5
	// startCredit is what a start subtracts from the backlog. It is below 1 because the guard
	// overrides some refusals; an overestimate ends when the pool drains, an underestimate never.
	startCredit = 0.8
)

// admitter estimates the guard's queue, which the feed does not show, from the
// requests that it admitted and the starts that it saw.
type admitter struct {
	backlog float64
	// Admitted work and the count of tenants that sent requests, in the current window.
	window      protocol.Window
	workSeconds float64
	tenantCount int
}

// usage is what one tenant offered and was admitted in a window.
type usage struct {
	window       protocol.Window
	requestCount uint32
	workSeconds  float64
}

func (a *admitter) advanceWindow(now protocol.Time, t *tenant) {
	window := now.Window()
	if a.window != window {
		a.window, a.workSeconds, a.tenantCount = window, 0, 0
	}
	if t.window != window {
		t.usage = usage{window: window}
		a.tenantCount++
	}
}

// predictClass labels the requests of a contract as assured.
func (u *usage) predictClass(request *protocol.Features) protocol.Class {
	if request.Deadline > 0 {
		return protocol.Assured
	}
	return protocol.BestEffort
}

// shouldQueue decides a best-effort request for which the router found no free slot.
func (p *pool) shouldQueue(t *tenant) bool {
	if float64(p.assigned) < drainedUtilization*float64(p.slots) {
		p.backlog = min(p.backlog, float64(p.slots-p.assigned))
		return true
	}
	// Each slot frees once per mean execution time.
	waitingCount := p.backlog + float64(p.assigned-p.slots)
	return p.slots == 0 || waitingCount < maxQueueWait*float64(p.slots) || t.workSeconds*float64(p.tenantCount) < lightShare*p.workSeconds
}

func (p *pool) recordDecision(t *tenant, isAdmitted bool, workSeconds float64) {
	t.requestCount++
	if isAdmitted {
		t.workSeconds += workSeconds
		p.workSeconds += workSeconds
		// The guard refuses some admitted requests; the limit bounds the resulting error.
		p.backlog = min(p.backlog+1, float64(p.slots))
	}
}

func (a *admitter) recordStart() { a.backlog = max(a.backlog-startCredit, 0) }
