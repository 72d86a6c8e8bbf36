package audit

import (
	"fmt"
	"strconv"
	"strings"
)

// cursor is a position in the merged history. Groups advance independently, so it
// has an index for each. Its text is "INDEX.INDEX...:GROUP:ORDINAL".
type cursor struct {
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
func appendCursorPrefix(buffer []byte, indexes []uint64, group uint32) []byte {
	for _, index := range indexes {
		buffer = append(strconv.AppendUint(buffer, index, 10), '.')
	}
	buffer[len(buffer)-1] = ':'
	return append(strconv.AppendUint(buffer, uint64(group), 10), ':')
}
