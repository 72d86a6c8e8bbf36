package model

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// saturatedUtilization is the share of busy slots from which new requests are assumed to queue.
	saturatedUtilization = 15.0 / 16
	// A tenant that got less than lightShare of the mean admitted work per tenant is never refused.
	lightShare = 0.5
	// floorMargin allows for the offset between the learner's windows and the guard's. To label
	// an in-floor request best-effort is the worse mistake.
	floorMargin = 1.05
)

// admitter refuses best-effort requests that would wait longer than they run. The feed does not
// show the guard's queue, so the predicted wait is the time for which the pool has been saturated.
type admitter struct {
	saturatedSince protocol.Time // 0 while the pool is not saturated
	// Admitted best-effort work and the count of tenants that offered some, in the current window.
	window      protocol.Window
	workSeconds float64
	tenantCount int
}

// usage is what one tenant offered and was admitted in a window.
type usage struct {
	window       protocol.Window
	requestCount uint32
	isBestEffort bool    // it offered best-effort requests
	workSeconds  float64 // of its admitted best-effort requests
}

func (p *pool) updateSaturation(now protocol.Time) {
	if float64(p.assigned) <= saturatedUtilization*float64(p.slots) {
		p.saturatedSince = 0
	} else if p.saturatedSince == 0 {
		p.saturatedSince = now
	}
}

func (a *admitter) advanceWindow(now protocol.Time, u *usage) {
	window := now.Window()
	if a.window != window {
		a.window = window
		a.workSeconds = 0
		a.tenantCount = 0
	}
	if u.window != window {
		*u = usage{window: window}
	}
}

// predictClass labels about the first FloorRPS requests of a contract in each window as assured. The
// features lack a floor in tokens, so all requests of such a contract are labelled assured.
func (u *usage) predictClass(request *protocol.Features) protocol.Class {
	hasTokenFloor := request.Deadline != 0 && request.FloorRPS == 0
	if hasTokenFloor || float64(u.requestCount) < floorMargin*float64(request.FloorRPS) {
		return protocol.Assured
	}
	return protocol.BestEffort
}

// shouldAdmit decides a request from the class and the P99 of its proposal.
func (a *admitter) shouldAdmit(now protocol.Time, u *usage, proposal *protocol.Proposal) bool {
	var wait time.Duration
	if a.saturatedSince != 0 {
		wait = now.Sub(a.saturatedSince)
	}
	return proposal.Class == protocol.Assured || wait <= proposal.P99 ||
		u.workSeconds*float64(a.tenantCount) < lightShare*a.workSeconds
}

func (a *admitter) recordProposal(u *usage, proposal *protocol.Proposal) {
	u.requestCount++
	if proposal.Class == protocol.Assured {
		return
	}
	if !u.isBestEffort {
		u.isBestEffort = true
		a.tenantCount++
	}
	if proposal.Admit {
		u.workSeconds += proposal.Median.Seconds()
		a.workSeconds += proposal.Median.Seconds()
	}
}
