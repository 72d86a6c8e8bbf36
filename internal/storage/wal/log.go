package wal

// Log is a contiguous range of entries in memory, built by replaying batches.
type Log struct {
	Offset  uint64 // the index before the first entry
	Entries []Entry
}

// GetLastIndex returns the index of the last entry, or Offset if there is none.
func (l *Log) GetLastIndex() uint64 { return l.Offset + uint64(len(l.Entries)) }

// ApplyBatch replays a batch. Entries that do not adjoin the range start a new one, because the
// files with their predecessors may have been released.
func (l *Log) ApplyBatch(batch Batch) {
	if batch.ResetIndex != 0 {
		*l = Log{Offset: batch.ResetIndex}
	}
	if len(batch.Entries) == 0 {
		return
	}
	previousIndex := batch.Entries[0].Index - 1
	if previousIndex < l.Offset || previousIndex > l.GetLastIndex() {
		*l = Log{Offset: previousIndex}
	}
	l.Entries = append(l.Entries[:previousIndex-l.Offset], batch.Entries...)
}

// Contents is what a replica starts from.
type Contents struct {
	State    State
	Snapshot SnapshotInfo // Index is zero without a snapshot
	Entries  []Entry      // the entries after the snapshot
}

// MergeContents joins the newest snapshot with the log and state of the hot files. A snapshot can
// be ahead of the log, which it then supersedes; superseded tells the caller to write a Batch with
// that ResetIndex. If entries are missing in between, the log is dropped and err wraps ErrCorrupt.
func MergeContents(snapshot SnapshotInfo, log Log, state State) (contents Contents, superseded bool, err error) {
	contents = Contents{State: state, Snapshot: snapshot}
	switch index := snapshot.Index; {
	case index < log.Offset:
		err = newCorruptionError("log starts at index %d, but the snapshot ends at index %d", log.Offset+1, index)
	case index == log.Offset || (index <= log.GetLastIndex() && log.Entries[index-log.Offset-1].Term == snapshot.Term):
		contents.Entries = log.Entries[index-log.Offset:]
	default:
		superseded = true
	}
	lastIndex := snapshot.Index + uint64(len(contents.Entries))
	if err == nil && state.Commit > lastIndex {
		err = newCorruptionError("log ends at index %d, before the commit index %d", lastIndex, state.Commit)
	}
	contents.State.Commit = min(max(state.Commit, snapshot.Index), lastIndex)
	if state.Term < snapshot.Term {
		contents.State.Term, contents.State.Vote = snapshot.Term, 0
	}
	return contents, superseded, err
}
