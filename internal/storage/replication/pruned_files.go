package replication

import (
	"errors"
	"io"
)

// PrunedFiles are the application's files that take the place of pruned entries. The log cannot rebuild them.
type PrunedFiles interface {
	// IsComplete reports whether they cover the entries that this replica has pruned.
	IsComplete() bool
	// Export passes each file to send. It may omit one that does not cover the entries up to minIndex.
	Export(minIndex uint64, send func(file []byte) error) error
	// Import makes a peer's file durable.
	Import(file []byte) error
}

// fetchPrunedFiles imports the PrunedFiles that each of sources exports for minIndex.
func (g *Group) fetchPrunedFiles(sources []MemberID, minIndex uint64) (err error) {
	if g.config.PrunedFiles == nil || !g.config.PeersServePrunedFiles() {
		return nil
	}
	for _, source := range sources {
		request := streamRequest{Kind: streamPrunedFiles, LastIndex: minIndex}
		err = errors.Join(err, g.openStream(source, request, func(s stream) error {
			return s.readSegments(g.config.PrunedFiles.Import)
		}))
	}
	return err
}

// repairPrunedFiles replaces missing or damaged PrunedFiles with a peer's. No peer may have them, so the replica
// counts as complete meanwhile.
func (g *Group) repairPrunedFiles() {
	pruned, err := g.store.GetPruned()
	if err != nil || pruned.Index == 0 || g.config.PrunedFiles == nil || g.config.PrunedFiles.IsComplete() {
		return
	}
	sources, _ := g.listHistorySources()
	if err := g.fetchPrunedFiles(sources, pruned.Index); err != nil && g.ctx.Err() == nil {
		g.logger.Warn("fetching the rollup of the pruned entries failed, and will be retried", "error", err)
	}
}

// sendPrunedFiles sends a section for each file, and then an empty section.
func (g *Group) sendPrunedFiles(s stream, minIndex uint64) error {
	if g.config.PrunedFiles != nil {
		if err := g.config.PrunedFiles.Export(minIndex, s.writeFile); err != nil {
			return err
		}
	}
	return s.writeSection(func(io.Writer) error { return nil })
}
