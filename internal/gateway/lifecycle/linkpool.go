package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// linkName identifies one of the two links to a worker process. A connection is a FIFO queue through both kernels, so
// only a second one lets assured calls pass the uploads and the output of best-effort ones.
type linkName struct {
	address string
	bulk    bool
}

// needsBulkLink is false for a small unary request, which shares the packets of the assured ones.
func (r *Request) needsBulkLink() bool {
	return r.Status.Class == protocol.BestEffort &&
		(r.Attempt.Stream || r.phase == phaseFetching || len(r.Body) >= protocol.LargeBodyBytes)
}

// Link is one connection to a worker process, shared by the workers that it
// hosts. It is never reused after it closes.
type Link struct {
	Address string
	// Attachment is for the Output's own use.
	Attachment any

	name              linkName
	connected, closed bool
	calls             []*Request
	usedAt            time.Duration
	// lastReceivedAt is the uptime of the last frame. silentSince is that, or the later start of a wait for one.
	lastReceivedAt, silentSince time.Duration
	// pingedAt is the uptime of an unanswered Ping, or 0. roundTrip is that of the last one, or of the dial.
	pingedAt, roundTrip time.Duration
	// These are call handles, which ascend: of the last Dispatch without an upload, of the last one before a Ping,
	// and of the last one that is known to have arrived. A reply about an earlier call says nothing of a later one.
	dispatchedCall, pingedCall, confirmedCall uint64
	// workerID is the worker of the last call, or 0.
	workerID protocol.WorkerID
	// suspected says that the Ping is overdue, or that the dial is one of redialLink.
	// The link then takes no new assignment.
	suspected bool
	// hasHeldCalls says that calls may wait for the answer to that Ping.
	hasHeldCalls bool
	acks         ackQueue
	reads        readQueue
	uploads      uploadQueue
	// streamGap is that of the last protocol.LinkOptions. hasStream says that calls has had a stream since it was empty.
	streamGap time.Duration
	hasStream bool
	// inlineBytes counts the bodies in Dispatches since the last Ping of countInlineBody.
	inlineBytes int
	// pendingPingCount Pings have no answer yet.
	pendingPingCount int
	// probedCall is the call whose probeAfterFailure has no answer yet, or 0.
	probedCall uint64
}

// IsBulk is protocol.LinkOptions.IsBulk.
func (l *Link) IsBulk() bool { return l.name.bulk }

func (l *Link) resetSilence(uptime time.Duration) {
	l.silentSince = uptime
	l.pingedAt = 0
	l.suspected = false
}

// linkPool holds at most one open link for each name, and maxCount in all.
type linkPool struct {
	output   Output
	maxCount int
	// all also has the links that have closed since the last removeClosed.
	all       []*Link
	byName    map[linkName]*Link
	bulkCount int // in byName
	dialCount uint64
}

func newLinkPool(output Output, maxCount int) linkPool {
	return linkPool{output: output, maxCount: maxCount, byName: map[linkName]*Link{}}
}

// acquire returns the link with that name, dialing if there is none.
// It returns nil if the pool is full and no link is idle. At most half of maxCount are bulk links.
// Beyond that, their calls use the other link.
func (p *linkPool) acquire(name linkName, now, uptime time.Duration) *Link {
	if link := p.byName[name]; link != nil {
		return link
	}
	if name.bulk && p.bulkCount >= p.maxCount/2 {
		return p.acquire(linkName{address: name.address}, now, uptime)
	}
	if len(p.byName) >= p.maxCount && !p.closeIdlest() {
		return nil
	}
	link := &Link{Address: name.address, name: name, usedAt: now, silentSince: uptime}
	p.all = append(p.all, link)
	p.byName[name] = link
	if name.bulk {
		p.bulkCount++
	}
	p.dialCount++
	p.output.DialWorker(link)
	return link
}

func (p *linkPool) closeIdlest() (hasClosed bool) {
	var idlest *Link
	for _, link := range p.all {
		if !link.closed && len(link.calls) == 0 && (idlest == nil || link.usedAt < idlest.usedAt) {
			idlest = link
		}
	}
	if idlest != nil {
		p.close(idlest)
	}
	return idlest != nil
}

// close leaves the link's calls to the caller.
func (p *linkPool) close(link *Link) {
	if !link.closed {
		link.connected = false
		link.closed = true
		delete(p.byName, link.name)
		if link.name.bulk {
			p.bulkCount--
		}
		p.output.CloseWorker(link)
	}
}

func (p *linkPool) removeClosed() {
	p.all = slices.DeleteFunc(p.all, func(link *Link) bool { return link.closed })
}

// predial connects to every worker process before a request needs it, if there are at most MaxPredialedWorkers. When
// load begins, each would otherwise run the TLS handshakes of all gateways at once.
func (w *WorkerClient) predial() {
	if w.predialVersion != w.workersVersion {
		w.predialVersion = w.workersVersion
		w.predialAddresses = listAddresses(w.catalog.Workers, w.config.MaxPredialedWorkers)
	}
	for _, address := range w.predialAddresses {
		for _, isBulk := range [...]bool{false, true} {
			if len(w.links.byName) < w.links.maxCount {
				w.links.acquire(linkName{address, isBulk}, w.now, w.uptime)
			}
		}
	}
}

// listAddresses returns the addresses of the live workers, or nil if there are more than maxCount.
func listAddresses(workers catalog.List[catalog.Worker], maxCount int) (addresses []string) {
	for worker := range workers.All() {
		if worker.CountsAsCapacity() && !slices.Contains(addresses, worker.Address) {
			addresses = append(addresses, worker.Address)
			if len(addresses) > maxCount {
				return nil
			}
		}
	}
	return addresses
}

// flushAcks sends the link's waiting Acks in a message of their own.
func (p *linkPool) flushAcks(link *Link) {
	if link.connected && len(link.acks.acks) > 0 {
		p.output.SendToWorker(link, protocol.FrameAcks, &protocol.Acks{Acks: link.acks.take()})
	}
}

func (p *linkPool) flushAllAcks() {
	for _, link := range p.all {
		p.flushAcks(link)
	}
}
