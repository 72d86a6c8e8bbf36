package workload

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"
)

const (
	// maxTraceLineBytes leaves room for the prefix hashes of Mooncake's longest prompts.
	maxTraceLineBytes = 1 << 20
	// maxTraceTime bounds a numeric timestamp, so that sums of gaps stay finite.
	maxTraceTime = 1 << 53
)

// traceFormat names the columns or fields of the time, the prompt tokens and the output tokens.
type traceFormat struct {
	columns [3]string
	// parseTime returns seconds. timeDescription says what it accepts.
	parseTime       func(string) (float64, error)
	timeDescription string
}

var csvFormats = []traceFormat{
	{[3]string{"TIMESTAMP", "ContextTokens", "GeneratedTokens"}, func(text string) (float64, error) {
		parsed, err := time.Parse(
			time.DateTime,
			strings.TrimSuffix(strings.TrimSuffix(strings.Replace(text, "T", " ", 1), "+00:00"), "Z"),
		)
		return float64(parsed.UnixMicro()) / 1e6, err
	}, "a UTC time such as 2023-11-16 18:15:46.680"},
	{[3]string{"timestamp_ms", "input_length", "output_length"}, func(text string) (float64, error) {
		milliseconds, err := parseWholeNumber(text, maxTraceTime)
		return milliseconds / 1e3, err
	}, "a whole number of milliseconds"},
	{[3]string{"Timestamp", "Request tokens", "Response tokens"}, parseNumericTime, "a number of seconds from 0"},
}

var mooncakeJSONFormat = traceFormat{
	[3]string{"timestamp", "input_length", "output_length"},
	func(text string) (float64, error) {
		milliseconds, err := parseNumericTime(text)
		return milliseconds / 1e3, err
	},
	"a number of milliseconds from 0",
}

func parseNumericTime(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if isInRange := value >= 0 && value <= maxTraceTime; err == nil && !isInRange {
		err = strconv.ErrRange
	}
	return value, err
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
	for _, format = range csvFormats {
		for column, name := range format.columns {
			indexes[column] = slices.IndexFunc(
				header,
				func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), name) },
			)
		}
		if !slices.Contains(indexes[:], -1) {
			return format, indexes, nil
		}
	}
	return format, indexes, fmt.Errorf(
		"header is %.100q, expected TIMESTAMP,ContextTokens,GeneratedTokens (Azure), "+
			"Timestamp,Request tokens,Response tokens (BurstGPT), timestamp_ms,input_length,output_length, "+
			"or JSON Lines (Mooncake)",
		strings.Join(header, ","),
	)
}

// parseRow passes the row with these cells, in the order of f.columns, to visit.
func (f *traceFormat) parseRow(cells [3]string, blockIDs []uint64, visit visitRow) error {
	seconds, err := f.parseTime(strings.TrimSpace(cells[0]))
	if err != nil {
		return fmt.Errorf("%s must be %s, got %.100q", f.columns[0], f.timeDescription, cells[0])
	}
	var counts [3]float64
	for column := 1; column < len(counts); column++ {
		if counts[column], err = parseWholeNumber(strings.TrimSpace(cells[column]), math.MaxUint32); err != nil {
			return fmt.Errorf(
				"%s must be a whole number from 0 to %d, got %.100q",
				f.columns[column],
				uint32(math.MaxUint32),
				cells[column],
			)
		}
	}
	return visit(seconds, traceRow{promptTokens: uint32(counts[1]), outputTokens: uint32(counts[2]), blockIDs: blockIDs})
}

// visitRow takes a row of a trace and its time in seconds.
type visitRow func(seconds float64, row traceRow) error

func readCSVTrace(source io.Reader, visit visitRow) error {
	reader := csv.NewReader(source)
	reader.Comment = '#'
	reader.ReuseRecord = true
	header, err := reader.Read()
	if err != nil {
		return fmt.Errorf("read the header: %w", err)
	}
	format, indexes, err := findTraceFormat(header)
	if err != nil {
		return err
	}
	for {
		record, err := reader.Read()
		isBlank := len(record) > 0 &&
			!slices.ContainsFunc(record, func(cell string) bool { return strings.TrimSpace(cell) != "" })
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case isBlank && (err == nil || errors.Is(err, csv.ErrFieldCount)):
			continue
		case err != nil:
			return err
		}
		cells := [3]string{record[indexes[0]], record[indexes[1]], record[indexes[2]]}
		if err := format.parseRow(cells, nil, visit); err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func readJSONLinesTrace(source io.Reader, visit visitRow) error {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(nil, maxTraceLineBytes)
	line := 1
	for ; scanner.Scan(); line++ {
		object := bytes.TrimSpace(scanner.Bytes())
		if len(object) == 0 {
			continue
		}
		if !gjson.ValidBytes(object) {
			return fmt.Errorf("line %d: expected one JSON object, got %.100q", line, object)
		}
		var cells [3]string
		for column, name := range mooncakeJSONFormat.columns {
			cells[column] = gjson.GetBytes(object, name).Raw
		}
		var blockIDs []uint64
		for _, id := range gjson.GetBytes(object, "hash_ids").Array() {
			blockIDs = append(blockIDs, xxh3.HashString(id.Raw))
		}
		if err := mooncakeJSONFormat.parseRow(cells, blockIDs, visit); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}
