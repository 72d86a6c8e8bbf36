package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxCompletionAge is how long a completion counts as proof that a worker is reachable.
const maxCompletionAge = 5 * time.Second

// failedLink is one gateway's failure to reach a worker that other gateways reach. Only that gateway's jobs avoid it.
type failedLink struct {
	failedAt, trialAt protocol.Time
	trialInterval     time.Duration
}

// recordDeliveryFailure blames the link if another gateway reaches w and no other has failed since, and otherwise w.
func (w *worker) recordDeliveryFailure(now protocol.Time, gateway protocol.Incarnation) {
	p := w.pool
	isOther := func(other protocol.Incarnation) bool { return other != 0 && other != gateway }
	if w.state > stateSlow || now.Sub(w.lastCompletion) > maxCompletionAge ||
		!slices.ContainsFunc(w.recentGateways[:], isOther) {
		w.markUnreachable(now)
		return
	}
	for other, links := range p.failedLinks {
		if link := links[w]; other != gateway && link != nil && link.failedAt >= w.lastCompletion {
			w.markUnreachable(now)
		}
	}
	if p.failedLinks[gateway] == nil {
		p.failedLinks[gateway] = map[*worker]*failedLink{}
	}
	if p.failedLinks[gateway][w] == nil {
		p.failedLinks[gateway][w] = &failedLink{trialAt: now.Add(minTrialInterval), trialInterval: minTrialInterval}
	}
	p.failedLinks[gateway][w].failedAt = now
}

// recordDelivery notes that w has completed a job of gateway.
func (w *worker) recordDelivery(gateway protocol.Incarnation) {
	if w.recentGateways[0] != gateway {
		w.recentGateways = [2]protocol.Incarnation{gateway, w.recentGateways[0]}
	}
	if links := w.pool.failedLinks[gateway]; links[w] != nil {
		if !w.pool.hasWorkingLink(gateway) {
			clear(links) // The failure was the gateway's own.
		}
		delete(links, w)
	}
}

// hasWorkingLink reports whether gateway has no failedLink to some worker in stateNormal.
func (p *pool) hasWorkingLink(gateway protocol.Incarnation) bool {
	slots := p.totals.declaredSlots
	for w := range p.failedLinks[gateway] {
		slots -= w.totals.declaredSlots
	}
	return slots > 0
}

// isLinkAvoided reports whether the job's gateway has failed to reach w, and no trial is due, or the job itself has
// just failed to reach w's address.
func (w *worker) isLinkAvoided(now protocol.Time, job *Job) bool {
	if job.unreachedWorker != nil && job.unreachedWorker.addressHash == w.addressHash && w.pool.addressCount > 1 &&
		now.Sub(job.unreachedAt) < minTrialInterval {
		return true
	}
	link := w.pool.failedLinks[job.Gateway][w]
	if link == nil || w.state > stateSlow {
		return false
	}
	trialAt := link.trialAt
	if job.isTimely {
		trialAt = trialAt.Add(assuredTrialFactor * link.trialInterval)
		if now >= getEarliestTrialTime(link.trialAt, link.trialInterval) && w.pool.areReachableSlotsFull(job.Gateway) {
			return false
		}
	}
	return now < trialAt && w.pool.hasWorkingLink(job.Gateway)
}

// areReachableSlotsFull reports whether conforming jobs fill the normal workers to which gateway has no failedLink.
// Gateway 0 has none. A trial then ignores its backoff, because the job would wait on any other worker.
func (p *pool) areReachableSlotsFull(gateway protocol.Incarnation) bool {
	slotCount, jobCount := p.totals.slots, p.countAssuredSlots()
	for w := range p.failedLinks[gateway] {
		slotCount -= w.totals.slots
		jobCount -= w.counts[rankProtected] + w.counts[rankBorrowed] - w.totals.unavailableAssured
	}
	return jobCount >= max(slotCount, 1)
}

// getEarliestTrialTime returns the time minTrialInterval after the trial that set trialAt and trialInterval.
func getEarliestTrialTime(trialAt protocol.Time, trialInterval time.Duration) protocol.Time {
	return trialAt.Add(minTrialInterval - trialInterval)
}

// scheduleLinkTrial doubles the interval of a failed link to w, if any, that has just got a job of gateway.
func (w *worker) scheduleLinkTrial(now protocol.Time, gateway protocol.Incarnation) {
	link := w.pool.failedLinks[gateway][w]
	if link != nil && now >= getEarliestTrialTime(link.trialAt, link.trialInterval) {
		link.trialInterval = min(2*link.trialInterval, maxTrialInterval)
		link.trialAt = now.Add(link.trialInterval)
	}
}

// removeUnusedLinks forgets the failed links whose trial is long overdue, such as those of a stopped gateway or worker.
func (p *pool) removeUnusedLinks(now protocol.Time) {
	for gateway, links := range p.failedLinks {
		for w, link := range links {
			if now.Sub(link.trialAt) > 2*assuredTrialFactor*link.trialInterval {
				delete(links, w)
			}
		}
		if len(links) == 0 {
			delete(p.failedLinks, gateway)
		}
	}
}
