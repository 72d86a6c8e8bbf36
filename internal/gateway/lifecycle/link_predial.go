package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A gateway connects to the worker processes before its requests need them. A handshake costs ten requests, so the
// first load on a thousand processes would otherwise wait for most of a second.
const (
	// predialInterval is the least time between the starts of two passes over the processes.
	predialInterval = 500 * time.Millisecond
	// predialsPerTick take about half a core.
	predialsPerTick = 16
	// maxBulkPredials is the count of processes up to which their bulk links are dialed too. No deadline depends on one.
	maxBulkPredials = 32
)

// predialer is the state of linkPool.predial.
type predialer struct {
	// names are the links to keep open, as of the workersVersion and the cell. nameSet has the same.
	names          []linkName
	nameSet        map[linkName]bool
	workersVersion uint64
	cell           protocol.ShardID
	// remaining is the rest of the current pass over names.
	remaining []linkName
	nextPass  time.Duration
	// firstPassEnd is the uptime at which the first pass for a registered gateway dialed its last link, or 0.
	firstPassEnd time.Duration
	hasCell      bool
}

// HasPredialed reports whether the links that the gateway dialed at its start have connected, or are overdue.
func (w *WorkerClient) HasPredialed() bool {
	p := &w.links
	return p.predialer.firstPassEnd != 0 && (p.uptime-p.predialer.firstPassEnd >= maxLinkPingTimeout ||
		!slices.ContainsFunc(p.all, func(link *Link) bool { return !link.connected && !link.closed }))
}

// predial dials up to predialsPerTick of the missing links.
func (p *linkPool) predial() {
	d := &p.predialer
	if len(d.remaining) == 0 && (p.now >= d.nextPass || d.firstPassEnd == 0) {
		p.startPredialPass()
	}
	for dialCount := 0; len(d.remaining) > 0 && dialCount < predialsPerTick; d.remaining = d.remaining[1:] {
		if name := d.remaining[0]; p.byName[name] == nil && len(p.byName) < p.config.MaxWorkerLinks {
			p.acquire(name, p.now)
			dialCount++
		}
	}
	if len(d.remaining) == 0 && d.hasCell && d.firstPassEnd == 0 {
		d.firstPassEnd = p.uptime
	}
}

func (p *linkPool) startPredialPass() {
	d := &p.predialer
	cell, hasCell := p.catalog.FindGatewayCell(p.config.Incarnation)
	if !hasCell || p.catalog.Version == 0 {
		return
	}
	if !d.hasCell || d.cell != cell || d.workersVersion != p.workersVersion {
		d.hasCell, d.cell, d.workersVersion = true, cell, p.workersVersion
		d.setAddresses(p.listPredialAddresses(cell))
	}
	d.remaining, d.nextPass = d.names, p.now+predialInterval
}

// listPredialAddresses returns the addresses of all live workers or, if those are too many, of some in the cell.
// Each gateway starts at another one, so that no worker gets the handshakes of all at once.
func (p *linkPool) listPredialAddresses(cell protocol.ShardID) []string {
	maxCount := min(p.config.MaxPredialedWorkers, p.config.MaxWorkerLinks/2)
	addresses := listAddresses(p.catalog, maxCount+1, func(*catalog.Worker) bool { return true })
	if len(addresses) > maxCount {
		addresses = listAddresses(p.catalog, maxCount, func(worker *catalog.Worker) bool {
			return p.catalog.GetWorkerCell(worker.ID) == cell
		})
	}
	if len(addresses) <= predialsPerTick {
		return addresses
	}
	firstIndex := uint64(p.config.Incarnation) % uint64(len(addresses))
	return slices.Concat(addresses[firstIndex:], addresses[:firstIndex])
}

// listAddresses returns up to maxCount distinct addresses of the live workers for which isIncluded is true.
func listAddresses(current *catalog.Catalog, maxCount int, isIncluded func(*catalog.Worker) bool) (addresses []string) {
	isListed := map[string]bool{}
	for worker := range current.Workers.All() {
		if len(addresses) == maxCount {
			break
		} else if worker.CountsAsCapacity() && !isListed[worker.Address] && isIncluded(worker) {
			isListed[worker.Address], addresses = true, append(addresses, worker.Address)
		}
	}
	return addresses
}

func (d *predialer) setAddresses(addresses []string) {
	d.names, d.nameSet = nil, make(map[linkName]bool, len(addresses))
	for _, address := range addresses {
		d.names = append(d.names, linkName{address, false})
		if len(addresses) <= maxBulkPredials {
			d.names = append(d.names, linkName{address, true})
		}
	}
	for _, name := range d.names {
		d.nameSet[name] = true
	}
}
