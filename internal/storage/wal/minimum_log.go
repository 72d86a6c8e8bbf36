package wal

import (
	"context"
	"errors"
	"io/fs"
)

// minimumLogName holds State.MinimumLog unless that is zero. Append writes it before the frame that ends a
// recovery, and removes it after the frame that makes it unnecessary.
const minimumLogName = "minimum-log"

// saveMinimumLog has no effect if the file already has id.
func (s *Store) saveMinimumLog(ctx context.Context, id EntryID) (err error) {
	switch id {
	case s.minimumLog:
	case EntryID{}:
		err = s.removeFile(minimumLogName)
	default:
		err = s.writeCheckedFile(ctx, minimumLogName, magicMinimumLog, id, nil)
	}
	if err == nil {
		s.minimumLog = id
	}
	return err
}

// loadMinimumLog sets s.minimumLog. A corrupt file fails with ErrCorrupt, and saveMinimumLog then replaces it.
func (s *Store) loadMinimumLog() (EntryID, error) {
	var id EntryID
	err := s.readCheckedFile(minimumLogName, magicMinimumLog, &id, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return EntryID{}, nil
	} else if err != nil {
		s.minimumLog = EntryID{Index: 1} // No entry has term 0, so this differs from every later value.
		return EntryID{}, err
	}
	s.minimumLog = id
	return id, nil
}
