package wal

import "fmt"

// checkTermOrder fails if a listing ends no later than another, but in a later term. Terms never decrease within one
// history and a restore raises them, so this detects a longer, replaced history without a common hash.
// readsSegments includes the listings, such as archives, that have a term only in their segments.
func checkTermOrder(listings []source, readsSegments bool) error {
	if len(listings) < 2 {
		return nil
	}
	ends := make([]EntryID, len(listings))
	for i := range listings {
		ends[i] = listings[i].findLastCommitted(readsSegments)
	}
	for i, shorter := range ends {
		for j, longer := range ends {
			if shorter.Index <= longer.Index && shorter.Term > longer.Term {
				return fmt.Errorf("%w; %s has term %d at index %d, but %s has the earlier term %d at index %d",
					ErrOtherHistory, listings[i].path, shorter.Term, shorter.Index, listings[j].path, longer.Term, longer.Index)
			}
		}
	}
	return nil
}

// findLastCommitted returns the latest committed entry whose term is readable, or zero.
func (s *source) findLastCommitted(readsSegments bool) EntryID {
	if log, commit := s.hot.log, s.hot.state.Commit; log.Offset < commit && commit <= log.GetLastIndex() {
		return EntryID{Term: log.Entries[commit-log.Offset-1].Term, Index: commit}
	}
	for i := len(s.segments) - 1; readsSegments && i >= 0 && s.segments[i].LastIndex > s.snapshot.Index; i-- {
		// An unreadable segment fails only Verify and the queries that need it.
		if entries, err := s.segments[i].readAllKinds(); err == nil && len(entries) > 0 {
			return EntryID{Term: entries[len(entries)-1].Term, Index: s.segments[i].LastIndex}
		}
	}
	return s.snapshot
}
