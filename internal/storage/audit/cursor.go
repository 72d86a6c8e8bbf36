package audit

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// cursor is a position in the merged history. Groups advance independently, so it
// has an index for each. Its text is "INDEX.INDEX...:GROUP:ORDINAL", after "EPOCH@" unless the epoch is 0.
type cursor struct {
	epoch protocol.ClusterEpoch // of the log that was exported
	// indexes has, by group, the last entry that was begun.
	indexes []uint64
	// The entry of group was exported through the record with this ordinal, from 1; the others, whole.
	group, ordinal uint32
}

func parseCursor(text string) (result cursor, err error) {
	if text == "" {
		return result, nil
	}
	invalid := fmt.Errorf("--after %q is not the cursor field of an exported record", text)
	if epochText, position, found := strings.Cut(text, "@"); found {
		epoch, err := strconv.ParseUint(epochText, 10, 64)
		if err != nil {
			return result, invalid
		}
		result.epoch, text = protocol.ClusterEpoch(epoch), position
	}
	parts := strings.Split(text, ":")
	if len(parts) != 3 {
		return result, invalid
	}
	for part := range strings.SplitSeq(parts[0], ".") {
		index, err := strconv.ParseUint(part, 10, 63)
		if err != nil {
			return result, invalid
		}
		result.indexes = append(result.indexes, index)
	}
	group, groupError := strconv.ParseUint(parts[1], 10, 32)
	ordinal, ordinalError := strconv.ParseUint(parts[2], 10, 32)
	if groupError != nil || ordinalError != nil || group >= uint64(len(result.indexes)) {
		return result, invalid
	}
	result.group, result.ordinal = uint32(group), uint32(ordinal)
	return result, nil
}

// checkEpoch fails if a restore has lost data since the export, because the cursor's indexes may
// then name other entries, and continuing would skip records.
func (c *cursor) checkEpoch(history *controlHistory) error {
	for _, change := range history.changes {
		restore := change.Restore
		if len(c.indexes) > 0 && restore.Epoch > c.epoch && restore.Loss != catalog.NoLossKnown {
			return fmt.Errorf("the cursor of --after precedes the restore at %s, which replaced part of the log: "+
				"export again with --from, from before the backup", formatTime(restore.ResumedAt))
		}
	}
	return nil
}

// getFirstIndex returns the first entry of group that may have records after the cursor.
func (c *cursor) getFirstIndex(group uint32) uint64 {
	switch {
	case int(group) >= len(c.indexes):
		return 0
	case group == c.group:
		return c.indexes[group]
	default:
		return c.indexes[group] + 1
	}
}

// isInside reports whether the cursor points into that entry.
func (c *cursor) isInside(group uint32, index uint64) bool {
	return len(c.indexes) > 0 && group == c.group && index == c.indexes[group]
}

// appendCursorPrefix appends a cursor's text up to its ordinal.
func appendCursorPrefix(buffer []byte, epoch protocol.ClusterEpoch, indexes []uint64, group uint32) []byte {
	if epoch != 0 {
		buffer = append(strconv.AppendUint(buffer, uint64(epoch), 10), '@')
	}
	for _, index := range indexes {
		buffer = append(strconv.AppendUint(buffer, index, 10), '.')
	}
	buffer[len(buffer)-1] = ':'
	return append(strconv.AppendUint(buffer, uint64(group), 10), ':')
}
