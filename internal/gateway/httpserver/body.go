package httpserver

import (
	"bytes"
	"io"
	"net/http/httputil"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// Reserver grants memory and processor time for a request body.
type Reserver interface {
	// Reserve reports whether byteCount more bytes may be allocated.
	Reserve(byteCount int) bool
	// AllocateBody returns an empty buffer for a body whose byteCount bytes are reserved.
	AllocateBody(byteCount int) []byte
	// ScheduleBody is called once, for a large body of at least byteCount bytes.
	ScheduleBody(byteCount int) BodySchedule
}

// BodySchedule says when a large body is read. With the zero value it is read at once.
type BodySchedule struct {
	// IsThrottled applies AccountBytesPerSecond.
	IsThrottled bool
	// Task, unless nil, must get its first turn within TurnTimeout. The caller of ReadBody must end the last one.
	Task        *eventloop.Task
	TurnTimeout time.Duration
}

// waitToRead waits until byteCount more bytes may be read, or reports false. The task then has a turn.
func (s BodySchedule) waitToRead(byteCount int, throttle func(byteCount int) bool) bool {
	if s.IsThrottled && s.Task != nil {
		s.Task.EndTurn()
	}
	return (!s.IsThrottled || throttle(byteCount)) && (s.Task == nil || s.Task.BeginTurnWithin(s.TurnTimeout))
}

// PeekBody returns the start of the body, as far as it is buffered. The result is valid until the handler returns.
func (c *Conn) PeekBody() []byte {
	buffered, _ := c.reader.Peek(min(c.reader.Buffered(), max(c.unreadBytes, 0)))
	return buffered
}

// ReadBody reads a body of at most limit bytes. Call it from ServeBody, before
// leaving an exchange open. With ErrOverLimit it returns the start of the body, if some has
// arrived, which is valid until the handler returns.
func (c *Conn) ReadBody(limit int, reserver Reserver) ([]byte, error) {
	length := c.unreadBytes
	if length > limit {
		return nil, ErrBodyTooLarge
	}
	var schedule BodySchedule
	if length >= minThrottledBytes {
		schedule = reserver.ScheduleBody(length)
	}
	if !schedule.waitToRead(length, c.throttleBody) || !reserver.Reserve(max(length, 0)) {
		return c.PeekBody(), ErrOverLimit
	}
	c.socket.SetTask(schedule.Task)
	defer c.socket.SetTask(nil)
	if c.expectsContinue && c.header.IsHTTP11() {
		c.mutex.Lock()
		output := c.getOutputLocked()
		*output = append(*output, "HTTP/1.1 100 Continue\r\n\r\n"...)
		c.flushLocked()
		c.mutex.Unlock()
	}
	var buffer []byte
	var err error
	if length == chunkedLength {
		buffer, err = c.readChunkedBody(limit, reserver)
	} else {
		buffer = reserver.AllocateBody(length)
		length, err = c.socket.ReadFull(c.reader, buffer[:length])
		buffer = buffer[:length]
	}
	if err != nil {
		c.unreadBytes = chunkedLength // the position in the input is unknown
		return buffer, c.classifyError(err)
	}
	c.unreadBytes = 0
	c.setPhase(phaseServing)
	return buffer, nil
}

func (c *Conn) readChunkedBody(limit int, reserver Reserver) ([]byte, error) {
	var body []byte
	chunks := httputil.NewChunkedReader(c.reader)
	var schedule BodySchedule
	for reserved := 0; ; {
		if len(body) == reserved {
			step := min(max(reserved, minChunkedBytes), limit+1-reserved)
			if reserved == minThrottledBytes { // Each step doubles it.
				schedule = reserver.ScheduleBody(reserved)
				c.socket.SetTask(schedule.Task)
			}
			if !schedule.waitToRead(step, c.throttleBody) || !reserver.Reserve(step) {
				return body, ErrOverLimit
			}
			body, reserved = slices.Grow(body, step), reserved+step
		}
		count, err := chunks.Read(body[len(body):reserved])
		body = body[:len(body)+count]
		if len(body) > limit {
			return nil, ErrBodyTooLarge
		} else if err == io.EOF {
			return body, c.skipTrailer()
		} else if err != nil {
			return nil, err
		}
	}
}

// skipTrailer accepts only field lines, so that it cannot consume the next request.
func (c *Conn) skipTrailer() error {
	for total := 0; total < MaxHeaderBytes; {
		line, err := c.reader.ReadSlice('\n')
		if err != nil || string(line) == "\r\n" {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		if bytes.ContainsAny(name, " \t") ||
			!bytes.HasSuffix(value, []byte("\r\n")) {
			return errAmbiguousFraming
		}
		total += len(line)
	}
	return ErrHeaderTooLarge
}
