package workload

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxTraceRows = 50_000_000

// traceRow is one request of a trace. The gaps of a trace have a mean of 1.
type traceRow struct {
	gap                        float64
	promptTokens, outputTokens uint32
}

// traceFormat names the CSV columns of the time, the prompt tokens and the output tokens.
type traceFormat struct {
	columns [3]string
	// parseTime returns seconds. timeDescription says what it accepts.
	parseTime       func(string) (float64, error)
	timeDescription string
}

var traceFormats = []traceFormat{
	{[3]string{"TIMESTAMP", "ContextTokens", "GeneratedTokens"}, func(text string) (float64, error) {
		parsed, err := time.Parse(
			time.DateTime,
			strings.TrimSuffix(strings.TrimSuffix(strings.Replace(text, "T", " ", 1), "+00:00"), "Z"),
		)
		return float64(parsed.UnixMicro()) / 1e6, err
	}, "a UTC time such as 2023-11-16 18:15:46.680"},
	{[3]string{"timestamp_ms", "input_length", "output_length"}, func(text string) (float64, error) {
		milliseconds, err := parseWholeNumber(text, 1<<53)
		return milliseconds / 1e3, err
	}, "a whole number of milliseconds"},
}

// parseWholeNumber also accepts the spellings of spreadsheets and data frames, such as 44.0 and 3.74E+03.
// It refuses 3.000, where the point may separate thousands.
func parseWholeNumber(text string, limit float64) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err == nil && (value < 0 || value > limit || value != math.Trunc(value) || strings.HasSuffix(text, ".000")) {
		err = strconv.ErrRange
	}
	return value, err
}

// findTraceFormat returns the format whose columns are in header, in any order and case, and their indexes.
func findTraceFormat(header []string) (format traceFormat, indexes [3]int, err error) {
	for _, format = range traceFormats {
		for column, name := range format.columns {
			indexes[column] = slices.IndexFunc(
				header,
				func(cell string) bool { return strings.EqualFold(strings.Trim(cell, "\uFEFF \t"), name) },
			)
		}
		if !slices.Contains(indexes[:], -1) {
			return format, indexes, nil
		}
	}
	return format, indexes, fmt.Errorf(
		"header is %.100q, expected TIMESTAMP,ContextTokens,GeneratedTokens (Azure) or timestamp_ms,input_length,output_length (Mooncake)",
		strings.Join(header, ","),
	)
}

// parseRow returns the row's time in seconds, and its token counts.
func (f *traceFormat) parseRow(record []string, indexes [3]int) (float64, traceRow, error) {
	seconds, err := f.parseTime(strings.TrimSpace(record[indexes[0]]))
	if err != nil {
		return 0, traceRow{}, fmt.Errorf("%s must be %s, got %.100q", f.columns[0], f.timeDescription, record[indexes[0]])
	}
	var counts [3]float64
	for column := 1; column < len(counts); column++ {
		if counts[column], err = parseWholeNumber(strings.TrimSpace(record[indexes[column]]), math.MaxUint32); err != nil {
			return 0, traceRow{}, fmt.Errorf(
				"%s must be a whole number from 0 to %d, got %.100q",
				f.columns[column],
				uint32(math.MaxUint32),
				record[indexes[column]],
			)
		}
	}
	return seconds, traceRow{promptTokens: uint32(counts[1]), outputTokens: uint32(counts[2])}, nil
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

func parseTrace(source io.Reader) ([]traceRow, error) {
	reader := csv.NewReader(source)
	reader.Comment, reader.ReuseRecord = '#', true
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	format, indexes, err := findTraceFormat(header)
	if err != nil {
		return nil, err
	}
	var rows []traceRow
	var times []float64
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, fillGaps(rows, times)
		} else if len(record) > 0 && strings.TrimSpace(strings.Join(record, "")) == "" && (err == nil || errors.Is(err, csv.ErrFieldCount)) {
			continue
		} else if err != nil {
			return nil, err
		}
		seconds, row, err := format.parseRow(record, indexes)
		if err == nil && len(times) > 0 && seconds < times[len(times)-1] {
			err = errors.New("timestamp is earlier than the previous row's")
		}
		if len(rows) == maxTraceRows {
			err = fmt.Errorf("more than the limit of %d rows", maxTraceRows)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		rows, times = append(rows, row), append(times, seconds)
	}
}

// fillGaps spreads the rows that share a timestamp evenly up to the next one, because some traces
// are stamped in steps of seconds. The rows of the last timestamp get the mean gap.
func fillGaps(rows []traceRow, times []float64) error {
	first := 0
	for index, time := range times {
		if time > times[first] {
			for row := first; row < index; row++ {
				rows[row].gap = (time - times[first]) / float64(index-first)
			}
			first = index
		}
	}
	if first == 0 {
		return fmt.Errorf("%d rows with fewer than two different timestamps", len(rows))
	}
	mean := (times[first] - times[0]) / float64(first)
	for index := range rows {
		rows[index].gap /= mean
		if index >= first {
			rows[index].gap = 1
		}
	}
	return nil
}
