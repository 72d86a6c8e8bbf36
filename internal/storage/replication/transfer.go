package replication

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A transfer catches up a follower that needs entries which have left the leader's memory:
//
//	follower: its commit index
//	leader:   whether a snapshot follows; if so, the snapshot and the bulk data
//	follower: its commit index again
//	leader:   the sealed segments after that index
//	follower: true, once it has applied them
//
// The segments let a follower skip the bulk data after a short absence, and let one that does
// receive it catch up however long that took.

const transferRetryInterval = 250 * time.Millisecond

func (g *Group) runTransfer(to MemberID, term uint64) {
	err := g.openStream(to, streamRequest{Kind: streamTransfer, Term: term}, g.sendTransfer)
	if err != nil && g.ctx.Err() == nil {
		g.logger.Warn("transfer to a lagging replica failed", "to", to, "error", err)
		wait.Sleep(g.ctx, transferRetryInterval)
	}
	g.stepNode(func(now time.Duration) {
		delete(g.transferTargets, to)
		g.node.ReportSnapshot(now, to, err == nil)
	})
}

func (g *Group) sendTransfer(s stream) error {
	var commit uint64
	if err := s.readValue(&commit); err != nil {
		return err
	}
	segmentCount, complete, err := g.store.CountSegmentsAfter(commit)
	if err != nil {
		return err
	}
	withSnapshot := commit == 0 || !complete || segmentCount > g.config.MaxReplaySegments
	if err := s.writeValue(withSnapshot); err != nil {
		return err
	}
	if withSnapshot {
		if err := g.sendSnapshot(s); err != nil {
			return err
		}
	}
	if err := s.readValue(&commit); err != nil {
		return err
	}
	if err := g.sendSegments(s, wal.Gap{FirstIndex: commit + 1, LastIndex: math.MaxUint64}); err != nil {
		return err
	}
	var applied bool
	return s.readValue(&applied)
}

// sendSnapshot sends the newest snapshot, then the bulk data, which therefore covers it.
func (g *Group) sendSnapshot(s stream) error {
	err := s.writeSection(g.store.ExportSnapshot)
	if errors.Is(err, wal.ErrCorrupt) {
		g.sealer.snapshotRequested.Store(true)
		// A replica that is no longer the leader need not replace its snapshot now.
		g.stepNode(func(now time.Duration) { _, _ = g.node.ProposeSeal(now) })
	}
	if err != nil {
		return err
	}
	return s.writeSection(g.config.StateMachine.ExportBulk)
}

// replaceImport ends the previous incoming transfer, unless its term is later. Its sender may be cut
// off, and commits may be waiting for this replica.
func (g *Group) replaceImport(conn net.Conn, term uint64) error {
	g.mutex.Lock()
	previous, previousTerm := g.importConn, g.importTerm
	if term >= previousTerm {
		g.importConn, g.importTerm = conn, term
	}
	g.mutex.Unlock()
	if term < previousTerm {
		return fmt.Errorf("a transfer of term %d follows one of term %d", term, previousTerm)
	}
	if previous != nil {
		_ = previous.Close() // It may be closed already.
	}
	return nil
}

func (g *Group) receiveTransfer(conn net.Conn, s stream, from MemberID, term uint64) error {
	if err := g.replaceImport(conn, term); err != nil {
		return err
	}
	g.importMutex.Lock()
	defer g.importMutex.Unlock()
	var withSnapshot bool
	if err := errors.Join(s.writeValue(g.GetStatus().Commit), s.readValue(&withSnapshot)); err != nil {
		return err
	}
	if withSnapshot {
		if err := g.receiveSnapshot(s, from, term); err != nil {
			return err
		}
	}
	if err := s.writeValue(g.GetStatus().Commit); err != nil {
		return err
	}
	if err := s.readSegments(func(data []byte) error { return g.replaySegment(from, term, data) }); err != nil {
		return err
	}
	return s.writeValue(true)
}

func (g *Group) receiveSnapshot(s stream, from MemberID, term uint64) error {
	var info wal.SnapshotInfo
	err := s.readSection(func(snapshot io.Reader) (err error) {
		// ImportSnapshot reads its section to the end before it asks for the next one.
		info, err = g.store.ImportSnapshot(
			g.ctx,
			snapshot,
			func() error { return s.readSection(g.config.StateMachine.ImportBulk) },
		)
		return err
	})
	if err != nil {
		return err
	}
	g.logger.Info("snapshot received", "from", from, "index", info.Index)
	g.stepNode(func(now time.Duration) { g.node.InstallSnapshot(now, from, term, info) })
	return nil
}

// replaySegment appends a segment's entries to the log, a part at a time. Each part waits until the
// one before is durable and applied, and the segments before are sealed, which bounds the memory.
func (g *Group) replaySegment(from MemberID, term uint64, data []byte) error {
	entries, err := wal.DecodeSegment(data)
	for err == nil && len(entries) > 0 {
		err = g.pollNode(g.ctx, func(now time.Duration, status core.Status) error {
			if status.WritePending || status.Applied < status.Commit || g.sealer.jobs.getLength() > 0 {
				return newPendingError("earlier entries are being stored")
			}
			count := g.node.InstallEntries(now, from, term, entries)
			if count == 0 {
				return fmt.Errorf(
					"entry %d from term %d does not continue commit index %d of term %d",
					entries[0].Index,
					term,
					status.Commit,
					status.Term,
				)
			}
			entries = entries[count:]
			return nil
		})
	}
	return err
}
