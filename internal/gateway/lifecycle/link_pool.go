package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// linkIdleTimeout closes a link without calls, unless predial would open it again.
const linkIdleTimeout = 5 * time.Minute

// linkPool holds at most one open link for each name, and Config.MaxWorkerLinks in all.
type linkPool struct {
	*environment
	user linkUser

	// all also has the links that have closed since the last tick.
	all       []*Link
	byName    map[linkName]*Link
	bulkCount int           // in byName
	streamGap time.Duration // see WorkerClient.SetStreamGap

	nextScan  time.Duration
	nextCheck time.Duration // see holdCall
	predialer predialer
	// routeTestCredit is the rest of this tick's route tests, and healedRouteCount counts the successes since that tick.
	routeTestCredit, healedRouteCount int
}

// linkUser is the part of WorkerClient that a linkPool calls.
type linkUser interface {
	// writeCall sends the first message of a call whose link is connected.
	writeCall(request *Request)
	// failCall removes a call from its link, which has failed.
	failCall(request *Request)
	// suspectCall takes a written call whose link has become silent.
	suspectCall(request *Request)
}

func newLinkPool(env *environment, user linkUser) linkPool {
	return linkPool{environment: env, user: user, byName: map[linkName]*Link{}}
}

func (p *linkPool) getCount() int { return len(p.all) }

func (p *linkPool) setStreamGap(gap time.Duration) { p.streamGap = gap }

// acquireForWorker is acquire for a call to worker.
func (p *linkPool) acquireForWorker(worker *catalog.Worker, isBulk bool) *Link {
	link := p.acquire(linkName{worker.Address, isBulk}, p.now)
	if link != nil {
		link.workerID = worker.ID
	}
	return link
}

// findOpenLink returns link, or if that has closed its replacement, or nil.
func (p *linkPool) findOpenLink(link *Link) *Link {
	if link.closed {
		return p.byName[link.name]
	}
	return link
}

// acquire returns the link with that name, dialing if there is none.
// It returns nil if the pool is full and no link is idle. At most half of the links are bulk links.
// Beyond that, their calls use the other link.
func (p *linkPool) acquire(name linkName, usedAt time.Duration) *Link {
	if link := p.byName[name]; link != nil {
		return link
	}
	if name.bulk && p.bulkCount >= p.config.MaxWorkerLinks/2 {
		return p.acquire(linkName{address: name.address}, usedAt)
	}
	if len(p.byName) >= p.config.MaxWorkerLinks && !p.closeIdlest() {
		return nil
	}
	link := &Link{Address: name.address, name: name, usedAt: usedAt, silentSince: p.uptime}
	p.all = append(p.all, link)
	p.byName[name] = link
	if name.bulk {
		p.bulkCount++
	}
	p.statistics.WorkerDials++
	p.output.DialWorker(link)
	return link
}

func (p *linkPool) closeIdlest() (hasClosed bool) {
	var idlest *Link
	for _, link := range p.all {
		if !link.closed && len(link.getCalls()) == 0 && (idlest == nil || link.usedAt < idlest.usedAt) {
			idlest = link
		}
	}
	if idlest != nil {
		p.close(idlest)
	}
	return idlest != nil
}

// close ends the link, and fails its calls.
func (p *linkPool) close(link *Link) {
	if !link.closed {
		link.connected, link.closed = false, true
		delete(p.byName, link.name)
		if link.name.bulk {
			p.bulkCount--
		}
		p.output.CloseWorker(link)
	}
	p.failCalls(link)
}

func (p *linkPool) failCalls(link *Link) {
	for calls := link.getCalls(); len(calls) > 0; calls = link.getCalls() {
		p.user.failCall(calls[len(calls)-1])
	}
}

func (p *linkPool) handleConnect(link *Link) {
	link.roundTrip = (p.uptime - link.silentSince) / dialRoundTrips
	p.recordFrame(link)
	link.connected = !link.closed
	if link.connected && link.name.bulk {
		p.sendOptions(link)
	}
}

func (p *linkPool) handleDisconnect(link *Link) {
	if !link.connected && p.uptime-link.silentSince >= minLinkTimeout { // A faster failure delays no assignment.
		p.redial(link)
	} else {
		p.close(link)
	}
}

// redial closes a link that got no answer, and dials again while its worker counts as capacity. The new link
// is suspected until it connects, so that a trial assignment fails at once and can still meet its deadline.
func (p *linkPool) redial(link *Link) {
	if link.closed {
		return
	}
	p.close(link)
	worker := p.catalog.GetWorker(link.workerID)
	if (worker == nil || !worker.CountsAsCapacity()) && !p.predialer.nameSet[link.name] {
		return
	}
	if next := p.acquire(link.name, link.usedAt); next != nil {
		next.workerID, next.suspected = link.workerID, true
	}
}

func (p *linkPool) sendOptions(link *Link) {
	link.streamGap = p.streamGap
	p.output.SendToWorker(link, protocol.FrameLinkOptions,
		&protocol.LinkOptions{IsBulk: link.name.bulk, StreamGap: link.streamGap})
}

func (p *linkPool) tick() {
	if p.now < p.nextScan {
		return
	}
	p.nextScan = p.now + linkTickInterval
	p.predial()
	p.routeTestCredit, p.healedRouteCount = routeTestsPerTick+routeTestsPerSuccess*p.healedRouteCount, 0
	ownDelay := p.getOwnDelay()
	for _, link := range p.all {
		if link.acks.isFlushDue(p.now) {
			p.flushAcks(link)
		}
		link.hasStream = link.hasStream && len(link.getCalls()) > 0
		if link.hasStream && link.connected && link.streamGap != p.streamGap {
			p.sendOptions(link)
		}
		if !link.connected || len(link.getCalls()) > 0 || link.suspected {
			p.checkSilence(link, ownDelay)
			p.expireStreamCheck(link, ownDelay)
			p.testRoute(link)
		} else if p.now-link.usedAt > linkIdleTimeout && !p.predialer.nameSet[link.name] {
			p.close(link)
		}
	}
	p.all = slices.DeleteFunc(p.all, func(link *Link) bool { return link.closed })
}
