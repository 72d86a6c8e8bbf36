package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// AttemptBytes is the size of an encoded Attempt. A file holds a header (magic, version, run ID),
// the attempts in order of completion, and an end marker with their count, all little-endian.
const AttemptBytes = 76

// Version 1 of the file lacks the last two fields.
const (
	attemptsVersion      = 2
	version1AttemptBytes = 68
)

const (
	fileBufferBytes = 256 << 10
	// maxQueuedBuffers is the output that may wait for the disk before Write blocks.
	maxQueuedBuffers = 64
)

// GetAttemptsPath returns the path of one generator's attempts.
func GetAttemptsPath(directory string, generator int) string {
	return filepath.Join(directory, fmt.Sprintf("attempts-%d.bin", generator))
}

func makeHeader(version uint32, run RunID) []byte {
	header := binary.LittleEndian.AppendUint32([]byte("FGBENCH\n"), version)
	return binary.LittleEndian.AppendUint32(header, uint32(run))
}

// AttemptWriter writes one generator's attempts on a goroutine of its own, so that a slow disk delays no request.
type AttemptWriter struct {
	file   *os.File
	buffer []byte
	count  uint64
	// full carries buffers to writeBuffers, which returns them on empty and its first error on result.
	full, empty chan []byte
	result      chan error
}

// CreateAttempts creates the file at path, which must not exist.
func CreateAttempts(path string, run RunID) (*AttemptWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &AttemptWriter{file: file, buffer: makeHeader(attemptsVersion, run),
		full: make(chan []byte, maxQueuedBuffers), empty: make(chan []byte, 1), result: make(chan error, 1)}
	go w.writeBuffers()
	return w, nil
}

func (w *AttemptWriter) writeBuffers() {
	var err error
	for buffer := range w.full {
		if err == nil {
			_, err = w.file.Write(buffer)
		}
		select {
		case w.empty <- buffer[:0]:
		default:
		}
	}
	w.result <- err
}

// Write appends an attempt. Close reports the first write error.
func (w *AttemptWriter) Write(a *Attempt) {
	order, b := binary.LittleEndian, w.buffer
	for _, value := range [...]uint64{a.Request, uint64(a.Scheduled), a.Decision, a.Completion} {
		b = order.AppendUint64(b, value)
	}
	for _, value := range [...]uint32{a.Lag, a.FirstToken, a.Latency, a.Window, a.PromptTokens, a.CompletionTokens} {
		b = order.AppendUint32(b, value)
	}
	for _, value := range [...]uint16{a.Tenant, a.Gateway, a.Status, uint16(a.Flags)} {
		b = order.AppendUint16(b, value)
	}
	b = append(b, byte(a.Kind), byte(a.State), byte(a.Code), byte(a.Failure))
	w.buffer = order.AppendUint32(order.AppendUint32(b, a.LastToken), a.CachedTokens)
	w.count++
	if len(w.buffer) >= fileBufferBytes {
		w.flush()
	}
}

func (w *AttemptWriter) flush() {
	w.full <- w.buffer
	select {
	case w.buffer = <-w.empty:
	default:
		w.buffer = make([]byte, 0, fileBufferBytes+AttemptBytes)
	}
}

// Close closes the file. Only a complete file gets the end marker, without which ReadAttempts fails.
func (w *AttemptWriter) Close(complete bool) error {
	if complete {
		w.Write(&Attempt{Kind: kindEndOfFile, Key: Key{Request: w.count}})
	}
	w.flush()
	close(w.full)
	return errors.Join(<-w.result, w.file.Close())
}

func decodeAttempt(b *[AttemptBytes]byte) Attempt {
	order := binary.LittleEndian
	return Attempt{
		Key:       Key{Request: order.Uint64(b[0:]), Tenant: order.Uint16(b[56:])},
		Scheduled: int64(order.Uint64(b[8:])), Decision: order.Uint64(b[16:]), Completion: order.Uint64(b[24:]),
		Lag: order.Uint32(b[32:]), FirstToken: order.Uint32(b[36:]), Latency: order.Uint32(b[40:]),
		Window: order.Uint32(b[44:]), PromptTokens: order.Uint32(b[48:]), CompletionTokens: order.Uint32(b[52:]),
		Gateway: order.Uint16(b[58:]), Status: order.Uint16(b[60:]), Flags: Flags(order.Uint16(b[62:])),
		Kind: Kind(b[64]), State: State(b[65]), Code: Code(b[66]), Failure: Failure(b[67]),
		LastToken: order.Uint32(b[68:]), CachedTokens: order.Uint32(b[72:]),
	}
}

// ReadAttempts calls visit for each attempt of an attempts file.
func ReadAttempts(source io.Reader, run *Run, visit func(Attempt)) error {
	reader := bufio.NewReaderSize(source, fileBufferBytes)
	expected, recordBytes := makeHeader(attemptsVersion, run.ID), AttemptBytes
	if header, err := reader.Peek(len(expected)); string(header) == string(makeHeader(1, run.ID)) {
		recordBytes = version1AttemptBytes
	} else if err != nil || string(header) != string(expected) {
		return fmt.Errorf("header does not match format version %d and run ID %d", attemptsVersion, run.ID)
	}
	if _, err := reader.Discard(len(expected)); err != nil {
		return err
	}
	var record [AttemptBytes]byte
	for count := uint64(0); ; count++ {
		if _, err := io.ReadFull(reader, record[:recordBytes]); err != nil {
			return fmt.Errorf("no end marker after %d attempts, so the generator did not finish: %w", count, err)
		}
		attempt := decodeAttempt(&record)
		switch {
		case attempt.Kind == kindEndOfFile && attempt.Request == count:
			return nil
		case attempt.Kind > KindCrossTenantCancel || int(attempt.Tenant) >= len(run.Tenants) ||
			int(attempt.Gateway) >= len(run.Gateways):
			return fmt.Errorf(
				"attempt %d is corrupt: kind %d, tenant %d, gateway %d",
				count,
				attempt.Kind,
				attempt.Tenant,
				attempt.Gateway,
			)
		}
		visit(attempt)
	}
}
