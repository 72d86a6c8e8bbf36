package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// CompareControlLogs returns nil if the committed entries of one replication directory are a prefix of the other's,
// and wal.ErrOtherHistory if they have diverged. After any other error, that is unknown.
func CompareControlLogs(ctx context.Context, firstDirectory, secondDirectory string) error {
	first, firstError := wal.OpenReaderWithLostGaps(firstDirectory)
	second, secondError := wal.OpenReaderWithLostGaps(secondDirectory)
	if err := errors.Join(firstError, secondError); err != nil {
		return err
	}
	firstSegments, secondSegments := convertSegments(first.Segments), convertSegments(second.Segments)
	index := min(first.GetLastIndex(), second.GetLastIndex())
	if index > 0 && (findSegmentOf(firstSegments, index) == nil || findSegmentOf(secondSegments, index) == nil) {
		return fmt.Errorf("%w: control entry %d is lost", errComparisonFailed, index)
	}
	return checkSameHistory(ctx, firstSegments, secondSegments)
}
