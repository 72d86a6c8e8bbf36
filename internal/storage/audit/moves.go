package audit

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

// temporaryArchive is a request ID archive in a directory that close removes.
type temporaryArchive struct {
	*archive.Archive
	directory string
}

func openTemporaryArchive() (*temporaryArchive, error) {
	directory, err := os.MkdirTemp("", "floorguard-replay-")
	if err != nil {
		return nil, err
	}
	opened, err := archive.Open(directory, slog.Default())
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &temporaryArchive{opened, directory}, nil
}

func (a *temporaryArchive) close() error { return errors.Join(a.Close(), os.RemoveAll(a.directory)) }

// findEarlier returns, for each of tickets, the archive's latest entry with its request ID.
func (a *temporaryArchive) findEarlier(tickets []requestid.Entry) ([]requestid.Entry, error) {
	keys := make([]protocol.RequestKey, len(tickets))
	embedded := make([]protocol.Window, len(tickets))
	earlier := make([]requestid.Entry, len(tickets))
	for index := range tickets {
		keys[index], embedded[index] = tickets[index].Key, tickets[index].EmbeddedWindow
	}
	_, err := a.Lookup(keys, embedded, earlier)
	return earlier, err
}

// crossShardCheck finds a request ID that two shards have both taken for a moved tenant.
// The shards' replays call it concurrently, so their generations come in any order.
type crossShardCheck struct {
	*replayer
	retention protocol.Window

	seenMutex  sync.Mutex // protects the fields below
	seen       *temporaryArchive
	generation uint64
}

func newCrossShardCheck(shared *replayer) (*crossShardCheck, error) {
	seen, err := openTemporaryArchive()
	history := shared.log.control
	return &crossShardCheck{
		replayer: shared, retention: history.getCheckedRetention(), seen: seen,
	}, err
}

// isNearMove reports whether another shard can have a ticket within the retention of this one.
func (c *crossShardCheck) isNearMove(ticket *requestid.Entry, shard protocol.ShardID) bool {
	periods := c.log.control.timeline.listShardPeriods(ticket.Key.Tenant())
	return slices.ContainsFunc(periods, func(other shardPeriod) bool {
		return other.shard != shard && ticket.Window > other.First-c.retention && ticket.Window < other.Last+c.retention
	})
}

// checkTickets takes some closed tickets of a shard.
func (c *crossShardCheck) checkTickets(shard protocol.ShardID, closed *requestid.Table) error {
	if len(c.log.control.catalog.Ownerships) == 0 {
		return nil
	}
	taken := new(requestid.Table)
	for ticket := range closed.All() {
		if ticket.IsTaken() && c.isNearMove(ticket, shard) {
			stored := *ticket
			stored.Worker = protocol.WorkerID(shard) // An entry has no field for its shard.
			taken.Put(&stored)
		}
	}
	if taken.Len() == 0 {
		return nil
	}
	c.seenMutex.Lock()
	defer c.seenMutex.Unlock()
	tickets := taken.CopyEntries()
	others, err := c.seen.findEarlier(tickets)
	if err != nil {
		return err
	}
	for index, other := range others {
		ticket, otherShard := &tickets[index], protocol.ShardID(other.Worker)
		distance := max(ticket.Window-other.Window, other.Window-ticket.Window)
		if other.Ticket != 0 && otherShard != shard && distance < c.retention {
			c.reportViolation(shard.Group(), "ticket %s has the request ID of ticket %s",
				ticket.Ticket.AppendText(nil, shard), other.Ticket.AppendText(nil, otherShard))
		}
	}
	c.generation++
	c.seen.Add(c.generation, taken, 0)
	return nil
}
