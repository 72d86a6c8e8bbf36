// Package executionlog writes the executor's own record of what it ran, as JSON
// Lines. The record is independent of the guard, so a checker can compare the two.
package executionlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	flushInterval = 25 * time.Millisecond
	// maxPendingBytes bounds the memory used while the disk is stalled; Run fails beyond it.
	maxPendingBytes = 256 << 20
	formatVersion   = 1
)

// State is how an execution ended.
type State string

// The states.
const (
	Completed State = "completed"
	Cancelled State = "cancelled"
	Failed    State = "failed"
)

// Start records that an execution occupies a slot.
type Start struct {
	Worker    string
	Slots     uint32
	Execution []byte // needs no JSON escaping
	User      string
	Shard     protocol.ShardID
	Ticket    protocol.DecisionID
	Time      protocol.Time
}

// End records that an execution has stopped.
type End struct {
	Worker    string
	Execution []byte
	Time      protocol.Time
	State     State
	Tokens    core.Tokens
	// FirstToken is the time from the start to the first token of a stream; otherwise 0.
	FirstToken time.Duration
	// HealthyService is the time that the whole request needs without injected faults.
	// On a batching server it is that of the request alone with an empty cache, so that no load or placement raises it.
	HealthyService time.Duration
	// HealthyFirstToken is the part of HealthyService before the first token, and CachedTokens the part of
	// the prompt that was not computed. Each is left out of the record if it is 0 or unknown.
	HealthyFirstToken time.Duration
	CachedTokens      uint32
}

// Recorder receives an executor's records. It must not retain their slices or strings.
type Recorder interface {
	RecordStart(Start)
	RecordEnd(End)
}

// Writer is a Recorder that appends to a file. It is safe for concurrent use and never blocks on the disk.
type Writer struct {
	file *os.File

	mutex      sync.Mutex // protects the fields below
	pending    []byte
	overflowed bool
}

// Open opens path for appending. Run writes and closes it.
func Open(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open --execution-log: %w", err)
	}
	writer := &Writer{file: file}
	// A killed predecessor may have left a partial line, which must not corrupt the next record.
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		last := make([]byte, 1)
		if _, err := file.ReadAt(last, info.Size()-1); err == nil && last[0] != '\n' {
			writer.pending = []byte{'\n'}
		}
	}
	return writer, nil
}

// Run flushes periodically until ctx ends, then flushes the rest and closes the file.
func (w *Writer) Run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, w.file.Close()) }()
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	var output []byte
	for running := true; running; {
		select {
		case <-ctx.Done():
			running = false
		case <-ticker.C:
		}
		w.mutex.Lock()
		output, w.pending = w.pending, output[:0]
		overflowed := w.overflowed
		w.mutex.Unlock()
		if len(output) > 0 {
			if _, err := w.file.Write(output); err != nil {
				return fmt.Errorf("write --execution-log: %w", err)
			}
		}
		if overflowed {
			return fmt.Errorf("--execution-log is incomplete: more than %d bytes were waiting for the disk", maxPendingBytes)
		}
	}
	return nil
}

// RecordStart implements Recorder.
func (w *Writer) RecordStart(start Start) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	line := appendHeader(w.pending, "start", start.Worker, start.Execution, start.Time)
	line = appendNumber(line, `,"version":`, formatVersion)
	line = appendNumber(line, `,"slots":`, int64(start.Slots))
	line = jsonencode.AppendString(append(line, `,"user":`...), start.User)
	line = start.Ticket.AppendText(append(line, `,"ticket":"`...), start.Shard)
	w.setPendingLocked(append(line, "\"}\n"...))
}

// RecordEnd implements Recorder.
func (w *Writer) RecordEnd(end End) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	line := appendHeader(w.pending, "end", end.Worker, end.Execution, end.Time)
	line = jsonencode.AppendString(append(line, `,"state":`...), string(end.State))
	line = appendNumber(line, `,"prompt_tokens":`, int64(end.Tokens.Prompt))
	line = appendNumber(line, `,"completion_tokens":`, int64(end.Tokens.Completion))
	line = appendNumber(line, `,"first_token_us":`, end.FirstToken.Microseconds())
	line = appendNumber(line, `,"healthy_service_us":`, end.HealthyService.Microseconds())
	if end.HealthyFirstToken != 0 {
		line = appendNumber(line, `,"healthy_first_token_us":`, end.HealthyFirstToken.Microseconds())
	}
	if end.CachedTokens != 0 {
		line = appendNumber(line, `,"cached_tokens":`, int64(end.CachedTokens))
	}
	w.setPendingLocked(append(line, "}\n"...))
}

func (w *Writer) setPendingLocked(pending []byte) {
	w.overflowed = w.overflowed || len(pending) > maxPendingBytes
	if !w.overflowed {
		w.pending = pending
	}
}

func appendHeader(line []byte, event, worker string, execution []byte, now protocol.Time) []byte {
	line = jsonencode.AppendString(append(line, `{"event":`...), event)
	line = jsonencode.AppendString(append(line, `,"worker":`...), worker)
	line = append(append(line, `,"execution":"`...), execution...)
	return appendNumber(line, `","time_us":`, int64(now))
}

func appendNumber(line []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(line, prefix...), value, 10)
}
