package replication

import (
	"errors"
	"io"
	"time"

	"github.com/floorguard/floorguard/internal/wal"
)

const snapshotRetryInterval = 250 * time.Millisecond

// runSnapshotTransfer sends the newest snapshot, then the bulk data, which therefore covers it.
func (g *Group) runSnapshotTransfer(to MemberID, term uint64) {
	err := g.openStream(to, streamRequest{Kind: streamSnapshot, Term: term}, func(s stream) error {
		if err := s.writeSection(g.store.ExportSnapshot); err != nil {
			return err
		}
		if err := s.writeSection(g.config.StateMachine.ExportBulk); err != nil {
			return err
		}
		var installed bool
		return s.readValue(&installed)
	})
	if errors.Is(err, wal.ErrCorrupt) {
		g.sealer.snapshotRequested.Store(true)
		// A replica that is no longer the leader need not replace its snapshot now.
		g.stepNode(func(now time.Duration) { _, _ = g.node.ProposeSeal(now) })
	}
	if err != nil && g.ctx.Err() == nil {
		g.logger.Warn("snapshot transfer failed", "to", to, "error", err)
		sleep(g.ctx, snapshotRetryInterval)
	}
	g.stepNode(func(now time.Duration) {
		delete(g.snapshotTargets, to)
		g.node.ReportSnapshot(now, to, err == nil)
	})
}

func (g *Group) receiveSnapshot(s stream, from MemberID, term uint64) error {
	if !g.importMutex.TryLock() {
		return errors.New("another snapshot is being received")
	}
	defer g.importMutex.Unlock()
	var info wal.SnapshotInfo
	err := s.readSection(func(snapshot io.Reader) (err error) {
		// ImportSnapshot reads its section to the end before it asks for the next one.
		info, err = g.store.ImportSnapshot(g.ctx, snapshot, func() error { return s.readSection(g.config.StateMachine.ImportBulk) })
		return err
	})
	if err != nil {
		return err
	}
	g.logger.Info("snapshot received", "from", from, "index", info.Index)
	g.stepNode(func(now time.Duration) { g.node.InstallSnapshot(now, from, term, info) })
	return s.writeValue(true)
}
