package checker

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"sync"
)

// violationLog writes one line for each violation, in no fixed order. It is safe for concurrent use.
type violationLog struct {
	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

func createViolationLog(path string) (*violationLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return &violationLog{file: file, writer: bufio.NewWriter(file)}, nil
}

// writeLine does nothing if l is nil. close returns the first write error.
func (l *violationLog) writeLine(rule rule, text string) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, _ = fmt.Fprintln(l.writer, rules[rule].promise, rules[rule].name, text)
}

func (l *violationLog) close() error { return errors.Join(l.writer.Flush(), l.file.Close()) }
