package audit

import (
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// evictedTable is a generation of request IDs; number 0 marks one that is only checked.
type evictedTable struct {
	number       uint64
	table        *requestid.Table
	pruneThrough protocol.Window
}

// duplicateCheck finds a request ID that was admitted again after it left the ledger's
// memory, which the ledger itself cannot see.
type duplicateCheck struct {
	*replayer
	shard  protocol.ShardID
	tables chan evictedTable
	done   chan error
}

func startDuplicateCheck(shared *replayer, shard protocol.ShardID) *duplicateCheck {
	check := &duplicateCheck{replayer: shared, shard: shard, tables: make(chan evictedTable, 2), done: make(chan error, 1)}
	go func() {
		err := check.run()
		for range check.tables { //nolint:revive // After an error, senders must not block.
		}
		check.done <- err
	}()
	return check
}

func (c *duplicateCheck) addGeneration(number uint64, table *requestid.Table, pruneThrough protocol.Window) {
	c.tables <- evictedTable{number, table, pruneThrough}
}

// finish checks the tickets that were never evicted, and waits for the result.
func (c *duplicateCheck) finish(final *ledger.Ledger) error {
	if final.Generation > 0 {
		remaining := final.GetClosedTickets().Clone()
		for _, ticket := range final.GetTickets() {
			if ticket.ID != 0 {
				remaining.Put(
					&requestid.Entry{
						Key:            ticket.Key,
						Ticket:         ticket.ID,
						Window:         ticket.Arrival.Window(),
						EmbeddedWindow: ticket.EmbeddedWindow,
					},
				)
			}
		}
		c.tables <- evictedTable{table: remaining}
	}
	close(c.tables)
	err := errors.Join(<-c.done, c.crossShard.checkTickets(c.shard, final.GetClosedTickets()))
	if err != nil {
		return fmt.Errorf("check the request IDs of %s: %w", protocol.GetGroupName(c.shard.Group()), err)
	}
	return nil
}

func (c *duplicateCheck) run() (err error) {
	seen, err := openTemporaryArchive()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, seen.close()) }()
	retention := c.log.control.getCheckedRetention()
	for evicted := range c.tables {
		tickets := evicted.table.CopyEntries()
		earlier, err := seen.findEarlier(tickets)
		if err == nil && evicted.number != 0 {
			err = c.crossShard.checkTickets(c.shard, evicted.table)
		}
		if err != nil {
			return err
		}
		for index := range earlier {
			first := &earlier[index]
			// A credit stores the entry of its ticket again.
			isCredit := tickets[index].IsCredited && first.Ticket == tickets[index].Ticket
			if first.IsTaken() && !isCredit && first.Window+retention > tickets[index].Window {
				c.reportViolation(c.shard.Group(), "ticket %s has the request ID of ticket %s",
					tickets[index].Ticket.AppendText(nil, c.shard), first.Ticket.AppendText(nil, c.shard))
			}
		}
		seen.Add(evicted.number, evicted.table, evicted.pruneThrough)
	}
	return nil
}

// getCheckedRetention returns the count of windows for which every request ID was remembered.
// A leader may forget an ID at the retention, before it logs the watermark.
func (h *controlHistory) getCheckedRetention() protocol.Window {
	shortest := catalog.DefaultSettings.RequestIDRetention
	for _, change := range h.changes {
		for _, settings := range change.Settings {
			shortest = min(shortest, settings.RequestIDRetention)
		}
	}
	return protocol.Window(shortest.Seconds()) - decisionDelay.Window()
}
