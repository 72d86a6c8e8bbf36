package workload

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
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

// traceFormats maps a CSV header to the parser of its first column, which returns seconds.
var traceFormats = map[string]func(string) (float64, error){
	"TIMESTAMP,ContextTokens,GeneratedTokens": func(text string) (float64, error) {
		parsed, err := time.Parse(time.DateTime, strings.TrimSuffix(text, "+00:00"))
		return float64(parsed.UnixMicro()) / 1e6, err
	},
	"timestamp_ms,input_length,output_length": func(text string) (float64, error) {
		milliseconds, err := strconv.ParseUint(text, 10, 53)
		return float64(milliseconds) / 1e3, err
	},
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
	columns := strings.TrimPrefix(strings.Join(header, ","), "\uFEFF")
	parseTime := traceFormats[columns]
	if parseTime == nil || len(header) != 3 {
		return nil, fmt.Errorf("header is %.100q, expected TIMESTAMP,ContextTokens,GeneratedTokens (Azure) or timestamp_ms,input_length,output_length (Mooncake)", columns)
	}
	var rows []traceRow
	var times []float64
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, fillGaps(rows, times)
		} else if err != nil {
			return nil, err
		}
		seconds, timeErr := parseTime(record[0])
		prompt, promptErr := strconv.ParseUint(record[1], 10, 32)
		output, outputErr := strconv.ParseUint(record[2], 10, 32)
		if err = errors.Join(timeErr, promptErr, outputErr); err == nil && len(times) > 0 && seconds < times[len(times)-1] {
			err = errors.New("timestamp is earlier than the previous row's")
		}
		if len(rows) == maxTraceRows {
			err = fmt.Errorf("more than the limit of %d rows", maxTraceRows)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		rows, times = append(rows, traceRow{promptTokens: uint32(prompt), outputTokens: uint32(output)}), append(times, seconds)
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
		if rows[index].gap /= mean; index >= first {
			rows[index].gap = 1
		}
	}
	return nil
}
