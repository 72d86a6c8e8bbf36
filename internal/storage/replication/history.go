package replication

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	gapCheckInterval       = time.Minute
	minRepairRetryInterval = 100 * time.Millisecond
	maxRepairRetryInterval = 10 * time.Second
	electionPollInterval   = 20 * time.Millisecond
	maxSegmentFileBytes    = 1 << 30
)

var (
	errSnapshotPending = errors.New("the sealed history does not reach the installed snapshot yet")
	errElectionPending = errors.New("the only known member has no leader yet")
)

// historyState is what a replica knows of its sealed history. Group.mutex protects it.
type historyState struct {
	// restoredIndex is the index of the last installed snapshot.
	restoredIndex uint64
	// lost equals the store's gaps if every other live member has answered that it lacks them too, and is nil otherwise.
	lost []wal.Gap
}

// runRepair fetches missing sealed segments from peers: at startup, after an installed snapshot or
// a quarantined segment, and periodically. The replica votes and answers meanwhile.
func (g *Group) runRepair() {
	var requests []struct{}
	retryInterval := minRepairRetryInterval
	for g.ctx.Err() == nil {
		interval := gapCheckInterval
		if err := g.fillGaps(); err == nil {
			retryInterval = minRepairRetryInterval
			g.repairPrunedFiles()
		} else if errors.Is(err, errSnapshotPending) {
			interval = pollInterval
		} else if errors.Is(err, errElectionPending) {
			interval = electionPollInterval
		} else if g.ctx.Err() == nil {
			g.logger.Warn("sealed history is incomplete; the fetch will be retried", "error", err)
			interval, retryInterval = retryInterval, min(2*retryInterval, maxRepairRetryInterval)
		}
		ctx, cancel := context.WithTimeout(g.ctx, interval)
		g.repairs.receive(ctx, &requests)
		cancel()
	}
}

// listHistorySources returns the other members, with the leader last because it is the busiest. isCurrent is false
// if the list may lack a member, because this replica has not applied the current membership.
func (g *Group) listHistorySources() (ids []MemberID, isCurrent bool) {
	var leader MemberID
	g.stepNode(func(now time.Duration) {
		status := g.node.GetStatus()
		ids, leader = status.Membership.ListMembers(), status.Leader
		isCurrent = leader != 0 && status.Recovery == wal.CauseNone && slices.EqualFunc(
			ids, g.node.ListReplicas(now), func(id MemberID, replica Replica) bool { return id == replica.ID })
	})
	if len(ids) == 0 && g.config.Peers != nil {
		ids = slices.Clone(g.config.Peers())
	}
	ids = append(slices.DeleteFunc(ids, func(id MemberID) bool { return id == leader }), leader)
	return slices.DeleteFunc(ids, func(id MemberID) bool { return id == 0 || id == g.config.Self }), isCurrent
}

// checkGaps returns the store's gaps, and tells the node whether the history is complete. Lost entries do not
// make it incomplete: no replica could ever count again.
func (g *Group) checkGaps() ([]wal.Gap, error) {
	// The gaps before an installed snapshot appear only once the sealer has advanced the head to it.
	sealedIndex := g.sealer.sealedIndex.Load()
	gaps, err := g.store.ListGaps()
	g.stepNode(func(time.Duration) {
		if err == nil && sealedIndex < g.history.restoredIndex {
			err = errSnapshotPending
		}
		if !slices.Equal(gaps, g.history.lost) {
			g.history.lost, g.node.UnaskedMembers = nil, nil
		}
		g.node.LacksHistory = err != nil || len(gaps) > len(g.history.lost)
	})
	return gaps, err
}

func (g *Group) fillGaps() error {
	// confirmedLost has the gaps that every other member lacks too. One that is down may still have them.
	var confirmedLost []wal.Gap
	defer func() {
		if err := g.store.RecordLostRanges(g.ctx, confirmedLost); err != nil && g.ctx.Err() == nil {
			g.logger.Warn("recording the lost sealed history failed, and will be retried", "error", err)
		}
	}()
	gaps, err := g.checkGaps()
	if err != nil || len(gaps) == 0 {
		return err
	}
	var pruned wal.Checkpoint
	var fetchErrors error
	var failedSources, prunedSources []MemberID
	requested := gaps
	sources, isCurrent := g.listHistorySources()
	if len(sources) == 0 && !isCurrent {
		return errElectionPending
	}
	for _, source := range sources {
		for _, gap := range gaps {
			checkpoint, err := g.fetchHistory(source, gap)
			if err != nil {
				fetchErrors, failedSources = errors.Join(fetchErrors, err), append(failedSources, source)
			}
			if checkpoint.Index > 0 && !slices.Contains(prunedSources, source) {
				prunedSources = append(prunedSources, source)
			}
			if checkpoint.Index > pruned.Index {
				pruned = checkpoint
			}
		}
		if gaps, err = g.checkGaps(); err != nil || len(gaps) == 0 {
			return err
		}
	}
	if pruned.Index >= gaps[0].FirstIndex {
		// A peer prunes only what it has verified in an archive, so that range is not lost. Its files come first: this
		// replica can replace that peer once it has no gap.
		if err := g.fetchPrunedFiles(prunedSources, 0); err != nil {
			return err
		}
		if err := g.store.AdoptPruned(g.ctx, pruned); err != nil {
			return err
		}
	} else if isCurrent && slices.Equal(gaps, requested) {
		g.markLost(gaps, failedSources)
		if len(failedSources) == 0 {
			confirmedLost = gaps
		}
	}
	if gaps, err = g.checkGaps(); err != nil || len(gaps) == 0 {
		return err
	}
	return errors.Join(
		newPendingError("no peer supplied entries %d to %d", gaps[0].FirstIndex, gaps[0].LastIndex),
		fetchErrors,
	)
}

// markLost records that no source has gaps, provided that each of failedSources is down. A member whose machine is
// gone never answers, and could otherwise not be replaced.
func (g *Group) markLost(gaps []wal.Gap, failedSources []MemberID) {
	g.stepNode(func(now time.Duration) {
		if !slices.ContainsFunc(g.node.ListReplicas(now), func(replica Replica) bool {
			return replica.State != StateDown && slices.Contains(failedSources, replica.ID)
		}) {
			g.history.lost, g.node.UnaskedMembers = gaps, failedSources
		}
	})
}

// fetchHistory stores the segments of gap that source has, and returns how far source has pruned.
func (g *Group) fetchHistory(source MemberID, gap wal.Gap) (pruned wal.Checkpoint, err error) {
	request := streamRequest{Kind: streamHistory, FirstIndex: gap.FirstIndex, LastIndex: gap.LastIndex}
	err = g.openStream(source, request, func(s stream) error {
		if err := s.readSegments(func(data []byte) error { return g.store.ImportSegment(g.ctx, data) }); err != nil {
			return err
		}
		return s.readValue(&pruned)
	})
	return pruned, err
}

func (g *Group) sendHistory(s stream, request streamRequest) error {
	requested := wal.Gap{FirstIndex: request.FirstIndex, LastIndex: request.LastIndex}
	if err := g.sendSegments(s, requested); err != nil {
		return err
	}
	pruned, err := g.store.GetPruned()
	if err != nil {
		return err
	}
	return s.writeValue(pruned)
}

// sendSegments sends the sections of exportSegments, and then an empty section.
func (g *Group) sendSegments(s stream, gap wal.Gap) error {
	if err := g.exportSegments(s, gap); err != nil {
		return err
	}
	return s.writeSection(func(io.Writer) error { return nil })
}

// exportSegments sends one section for each stored segment of gap, including those sealed meanwhile.
func (g *Group) exportSegments(s stream, gap wal.Gap) error {
	for {
		nextIndex, err := g.store.ExportSegments(gap, s.writeFile)
		if errors.Is(err, wal.ErrCorrupt) {
			g.repairs.push(struct{}{})
		}
		if err != nil || nextIndex == gap.FirstIndex {
			return err
		}
		gap.FirstIndex = nextIndex
	}
}

// readSegments passes each file from sendSegments to handle.
func (s stream) readSegments(handle func(data []byte) error) error {
	for {
		var data []byte
		err := s.readSection(func(reader io.Reader) (err error) {
			data, err = io.ReadAll(io.LimitReader(reader, maxSegmentFileBytes))
			return err
		})
		if err != nil || len(data) == 0 {
			return err
		}
		if err := handle(data); err != nil {
			return err
		}
	}
}

func (g *Group) runScrub() {
	for running := true; running; running = wait.Sleep(g.ctx, g.config.ScrubInterval) {
		err := g.store.Scrub(g.ctx, func(corruption error) {
			g.logger.Error("sealed segment is damaged and will be fetched from a peer", "error", corruption)
			g.repairs.push(struct{}{})
		})
		if err != nil && g.ctx.Err() == nil {
			g.logger.Error("scrub of sealed segments failed", "error", err)
		}
	}
}
