package backend

import (
	"bytes"
	"errors"
)

const dataPrefix = "data: "

// eventHandler receives the server-sent events of a stream.
type eventHandler interface {
	// handleEvent gets an event's data without line breaks, and must not retain it.
	handleEvent(data []byte) error
	handleComment()
}

// eventFunc is an eventHandler that ignores comments.
type eventFunc func(data []byte) error

func (f eventFunc) handleEvent(data []byte) error { return f(data) }
func (eventFunc) handleComment()                  {}

// eventScanner parses server-sent events from input that is split anywhere. It ignores what follows [DONE].
type eventScanner struct {
	handler       eventHandler
	maxEventBytes int
	// line is the start of a line, and data that of an event.
	line, data           []byte
	isErrorEvent, isDone bool
}

func (s *eventScanner) scanInput(input []byte) error {
	for len(input) > 0 && !s.isDone {
		line, rest, isWhole := bytes.Cut(input, []byte{'\n'})
		if len(s.line)+len(line) > s.maxEventBytes {
			return errOutputTooLarge
		}
		if data, isEvent := s.cutWholeEvent(line, rest); isEvent {
			if err := s.handler.handleEvent(data); err != nil {
				return err
			}
			input = rest[1:]
			continue
		}
		if len(s.line) > 0 || !isWhole {
			s.line = append(s.line, line...)
			line = s.line
		}
		if !isWhole {
			return nil
		}
		s.line = s.line[:0]
		if err := s.scanLine(line); err != nil {
			return err
		}
		input = rest
	}
	return nil
}

// cutWholeEvent returns the data of the usual event, which needs no copy: one line with an object,
// and then an empty line.
func (s *eventScanner) cutWholeEvent(line, rest []byte) (data []byte, isEvent bool) {
	data, isData := bytes.CutPrefix(line, []byte(dataPrefix))
	isPlain := isData && bytes.HasPrefix(data, []byte{'{'}) && bytes.IndexByte(data, '\r') < 0
	return data, isPlain && bytes.HasPrefix(rest, []byte{'\n'}) && len(s.line)+len(s.data) == 0 && !s.isErrorEvent
}

// scanEnd takes the end of the stream. It returns nil only if that had [DONE].
func (s *eventScanner) scanEnd() error {
	if len(s.line) > 0 {
		if err := s.scanInput([]byte{'\n'}); err != nil {
			return err
		}
	}
	if !s.isDone {
		return errors.New("the stream ended without [DONE]")
	}
	return nil
}

func (s *eventScanner) scanLine(line []byte) (err error) {
	line = bytes.TrimSuffix(bytes.TrimPrefix(line, []byte(byteOrderMark)), []byte{'\r'})
	field, value, _ := bytes.Cut(line, []byte{':'})
	value = bytes.TrimSpace(value)
	switch {
	case len(line) == 0 && s.isErrorEvent:
		return parseEmbeddedError(s.data)
	case len(line) == 0 && len(s.data) > 0:
		err = s.handler.handleEvent(s.data)
		s.data = s.data[:0]
	case len(line) == 0:
	case len(field) == 0:
		s.handler.handleComment()
	case string(field) == "error":
		return parseEmbeddedError(value)
	case string(field) == "event":
		s.isErrorEvent = string(value) == "error"
	case string(field) == "data" && string(value) == "[DONE]" && len(s.data) == 0 && !s.isErrorEvent:
		s.isDone = true
	case string(field) == "data":
		// In valid JSON a carriage return is only white space, but a client would end the line at it.
		for part := range bytes.SplitSeq(value, []byte{'\r'}) {
			s.data = append(s.data, part...)
		}
		if len(s.data) > s.maxEventBytes {
			return errOutputTooLarge
		}
	}
	return err
}
