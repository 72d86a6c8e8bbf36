package workload

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
)

const (
	maxTraceRows  = 50_000_000
	gzipMagic     = "\x1f\x8b"
	byteOrderMark = "\uFEFF"
)

// traceRow is one request of a trace.
type traceRow struct {
	// start is the time since the first row, in units of the mean gap.
	start                      float64
	promptTokens, outputTokens uint32
	// blockIDs are the hashes of the row's hash_ids, if it has any.
	blockIDs []uint64
}

func loadTrace(path string) ([]traceRow, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	rows, err := parseTrace(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return rows, nil
}

// parseTrace reads CSV or JSON Lines, either of which may be compressed with gzip.
func parseTrace(source io.Reader) ([]traceRow, error) {
	reader := bufio.NewReader(source)
	if hasPrefix(reader, gzipMagic) {
		decompressor, err := gzip.NewReader(reader)
		if err != nil {
			return nil, fmt.Errorf("read the gzip header: %w", err)
		}
		reader = bufio.NewReader(decompressor)
	}
	if hasPrefix(reader, byteOrderMark) {
		_, _ = reader.Discard(len(byteOrderMark)) // These bytes are buffered.
	}
	readRows := readCSVTrace
	if hasPrefix(reader, "{") {
		readRows = readJSONLinesTrace
	}
	var rows []traceRow
	var times []float64
	err := readRows(reader, func(seconds float64, row traceRow) error {
		if len(times) > 0 && seconds < times[len(times)-1] {
			return errors.New("timestamp is earlier than the previous row's")
		} else if len(rows) == maxTraceRows {
			return fmt.Errorf("more than the limit of %d rows", maxTraceRows)
		}
		rows = append(rows, row)
		times = append(times, seconds)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, fillStarts(rows, times)
}

func hasPrefix(reader *bufio.Reader, prefix string) bool {
	data, _ := reader.Peek(len(prefix)) // A persistent error recurs at the next read.
	return string(data) == prefix
}

// fillStarts spreads the rows that share a timestamp evenly up to the next one, because some traces
// are stamped in steps of seconds. The rows of the last timestamp get the mean gap.
func fillStarts(rows []traceRow, times []float64) error {
	if len(times) == 0 || times[0] == times[len(times)-1] {
		return fmt.Errorf("%d rows with fewer than two different timestamps", len(rows))
	}
	duration := times[len(times)-1] - times[0]
	lastStep := slices.Index(times, times[len(times)-1])
	first := 0
	for index, time := range times {
		if time > times[first] {
			for row := first; row < index; row++ {
				spread := (time - times[first]) * float64(row-first) / float64(index-first)
				rows[row].start = (times[first] - times[0] + spread) / duration * float64(lastStep)
			}
			first = index
		}
	}
	for row := lastStep; row < len(rows); row++ {
		rows[row].start = float64(row)
	}
	return nil
}

// getTraceTime returns the time of a position, in rows, of the endlessly repeated trace. It is linear between two rows.
func getTraceTime(rows []traceRow, position float64) float64 {
	length := float64(len(rows))
	repetitions := math.Floor(position / length)
	remainder := position - repetitions*length
	index := min(int(remainder), len(rows)-1)
	end := length
	if index+1 < len(rows) {
		end = rows[index+1].start
	}
	return repetitions*length + rows[index].start + (end-rows[index].start)*(remainder-float64(index))
}
