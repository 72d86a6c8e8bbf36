// Package shardhost is the part of a shard's replica that does no I/O: its committed state, its input
// queue, and the stages of a leader's step. The guard process drives it with goroutines, and the
// simulation in virtual time.
package shardhost

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Archive is the methods of archive.Archive that a State needs.
type Archive interface {
	Add(generation uint64, table *requestid.Table, pruneThrough protocol.Window)
	GetGeneration() uint64
	TakeWrittenTable() *requestid.Table
}

// Config says how a replica leads.
type Config struct {
	// NewLeaderConfig is called for each leader and standby. It need not set Shard.
	NewLeaderConfig func() shard.Config
	// GetCatalog returns the catalog of the local replica.
	GetCatalog func() *catalog.Catalog
	// A follower keeps a shard.Standby once StandbyTickets tickets have been open for StandbyDelay.
	StandbyTickets int
	StandbyDelay   time.Duration
}

// State is a replica's committed state. ReadStats and GetOpenTicketCount are safe for concurrent use.
// The other methods belong to the goroutine that applies the log.
type State struct {
	busyAt time.Duration // owned by the caller of SampleIdleness

	id      protocol.ShardID
	config  Config
	archive Archive
	logger  *slog.Logger

	ledger  *ledger.Ledger
	decoder record.Decoder
	// evictions are those of the current entry. Archive.Add can block, so it is not called under statsMutex.
	evictions []eviction
	// standby is nil unless the replica follows, and has many open tickets or a silent leader.
	standby          *shard.Standby
	standbyNotBefore protocol.Time
	hasStandbyFailed bool // since the last leadership
	// takeoverPreparedAt is 0 unless PrepareTakeover started the latest standby.
	takeoverPreparedAt protocol.Time

	statsMutex sync.Mutex
	stats      stats.Collector
}

// eviction holds the arguments of Archive.Add.
type eviction struct {
	generation   uint64
	table        *requestid.Table
	pruneThrough protocol.Window
}

// NewState returns the state before the first entry.
func NewState(id protocol.ShardID, config Config, archive Archive, logger *slog.Logger) *State {
	s := &State{id: id, config: config, archive: archive, logger: logger}
	s.setLedger(ledger.New())
	return s
}

func (s *State) setLedger(next *ledger.Ledger) {
	s.statsMutex.Lock()
	defer s.statsMutex.Unlock()
	s.ledger = next
	s.standby = nil
	next.OnEvict = func(generation uint64, table *requestid.Table, pruneThrough protocol.Window) {
		s.evictions = append(s.evictions, eviction{generation, table, pruneThrough})
	}
	s.stats.Reset(next)
}

// GetLedger returns the committed ledger, which the caller must not change.
func (s *State) GetLedger() *ledger.Ledger { return s.ledger }

// SetStartTime sets stats.Collector.StartTime, between two entries. It has no effect once the replica has led.
func (s *State) SetStartTime(start protocol.Time) { s.stats.SetStartTime(start) }

// ReadStats calls read between two entries, and so delays the next. read may use only the ledger's
// position, tickets, accounts and contracts, and must retain neither argument.
func (s *State) ReadStats(read func(*stats.Collector, *ledger.Ledger)) {
	s.statsMutex.Lock()
	defer s.statsMutex.Unlock()
	read(&s.stats, s.ledger)
}

// GetOpenTicketCount returns the count of open tickets.
func (s *State) GetOpenTicketCount() int {
	s.statsMutex.Lock()
	defer s.statsMutex.Unlock()
	return s.stats.OpenTickets
}

// idleDelay is the time without an open ticket after which a shard is idle.
const idleDelay = 2 * time.Second

// SampleIdleness reports whether no call in the last idleDelay has found an open ticket. One goroutine may call it.
func (s *State) SampleIdleness(monotonic time.Duration) bool {
	if s.GetOpenTicketCount() > 0 {
		s.busyAt = monotonic
	}
	return monotonic-s.busyAt >= idleDelay
}

// Apply applies a committed entry. leadership is the one that proposed it, or nil on a follower.
// It fails if the entry cannot be decoded, after which the State must be discarded.
func (s *State) Apply(index uint64, data []byte, leadership *Leadership) error {
	header, err := s.decoder.Begin(data)
	if err == nil && leadership == nil {
		s.updateStandby(data, header.Time)
	}
	if err == nil {
		s.applyRecords(index, header, leadership)
	}
	for _, evicted := range s.evictions {
		s.archive.Add(evicted.generation, evicted.table, evicted.pruneThrough)
	}
	s.evictions = nil
	written := s.archive.TakeWrittenTable()
	if written != nil {
		s.ledger.RecycleTable(written)
	}
	if leadership != nil {
		leadership.committedPlansVersion.Store(s.ledger.PlansVersion)
	}
	return s.decoder.Err()
}

func (s *State) applyRecords(index uint64, header record.Header, leadership *Leadership) {
	s.statsMutex.Lock()
	defer s.statsMutex.Unlock()
	if leadership != nil {
		// The entry is committed, and the working ledger has applied it. The mutex keeps status from lagging the replies.
		leadership.confirmEntry()
	}
	s.ledger.Begin(header)
	for records := s.decoder.NextBatch(); len(records) > 0; records = s.decoder.NextBatch() {
		s.ledger.Prefetch(records)
		for _, next := range records {
			err := s.stats.Apply(s.ledger, next)
			if err != nil && leadership != nil {
				// The working ledger accepted this record, so the two have diverged.
				panic(
					fmt.Sprintf("shard %d, entry %d: the committed ledger voided its own leader's %T: %v", s.id, index, next, err),
				)
			} else if err != nil {
				s.logger.Error("the ledger voided a committed record", "index", index, "error", err)
			}
		}
	}
}

// Restore replaces the state with an encoded ledger snapshot.
func (s *State) Restore(data []byte) error {
	restored, err := ledger.Restore(data)
	if err != nil {
		return err
	}
	if archived := s.archive.GetGeneration(); archived < restored.Generation {
		return fmt.Errorf(
			"%w: the request ID archive has generation %d, but the snapshot needs %d",
			replication.ErrBulkLost,
			archived,
			restored.Generation,
		)
	}
	s.setLedger(restored)
	return nil
}
