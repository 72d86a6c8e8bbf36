package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// A quiet shard advances its prune watermark every evictionInterval, and evictionsPerRetention times in a retention.
const (
	evictionInterval      = 10 * time.Minute
	evictionsPerRetention = 8
)

// evictor decides when closed tickets move to the request ID archive.
type evictor struct {
	shard          protocol.ShardID
	step           *stepState
	ledger         *ledger.Ledger
	admitter       *admission.Admitter
	log            *logWriter
	generationSize int

	lastEviction time.Duration
}

func (e *evictor) evictIfFull() {
	if e.ledger.GetClosedTickets().Len() >= e.generationSize {
		e.evictRequestIDs()
	}
}

func (e *evictor) evictIfDue() {
	// Only an eviction removes the archive's expired files, so a shard that has an archive evicts even no ticket.
	hasRequestIDs := e.ledger.GetClosedTickets().Len() > 0 || e.ledger.Generation > 0
	if hasRequestIDs && e.step.elapsed-e.lastEviction > min(evictionInterval, e.admitter.Retention/evictionsPerRetention) {
		e.evictRequestIDs()
	}
}

func (e *evictor) evictRequestIDs() {
	e.lastEviction = e.step.elapsed
	e.log.append(&record.Evict{PruneThrough: e.limitToUnfetchedResults(e.admitter.GetPruneWatermark())})
}

// limitToUnfetchedResults keeps the request IDs of the results within their workers' retention, which a short
// request_id_retention would put out of reach.
func (e *evictor) limitToUnfetchedResults(watermark protocol.Window) protocol.Window {
	for index := range e.ledger.GetUnsettledCount() {
		if unsettled := e.ledger.GetUnsettled(index); unsettled.Window <= watermark {
			worker := e.step.catalog.FindWorkerOrSuccessor(unsettled.Worker)
			if worker != nil && e.step.getAge(unsettled.CompletedAt) < worker.ResultRetention {
				watermark = unsettled.Window - 1
			}
		}
	}
	return max(watermark, e.ledger.PruneThrough)
}

// pruneExpiredOwners prunes the request IDs of a tenant for which this shard's ownership has expired. Another shard
// may now admit those IDs again, and after later moves this one would answer for them first.
// The retention may have been raised since the expiry, so it does not limit this watermark.
func (e *evictor) pruneExpiredOwners() {
	watermark := e.ledger.PruneThrough
	for _, ownership := range e.ledger.Ownerships {
		for _, owner := range ownership.Owners {
			if owner.Shard == e.shard && owner.State == catalog.OwnerExpired {
				watermark = max(watermark, owner.LastWindow)
			}
		}
	}
	if watermark > e.ledger.PruneThrough {
		e.log.append(&record.Evict{PruneThrough: watermark})
	}
}
