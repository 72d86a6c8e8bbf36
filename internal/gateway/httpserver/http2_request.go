package httpserver

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/base/prefetch"
)

// inFloorRetention is how long a connection counts as in-floor after such a request, whatever its other streams carry.
const inFloorRetention = 2 * time.Second

var headerPool = sync.Pool{New: func() any { return new(fasthttp.RequestHeader) }}

// stream is an Exchange on an HTTP/2 connection.
type stream struct {
	conn *http2Conn
	id   uint32
	// fields are the request's header until the handler starts, and header is that while it runs.
	fields          []hpack.HeaderField
	header          *fasthttp.RequestHeader
	hasLargeHeader  bool
	expectsContinue bool
	omitBody        bool
	// declaredBytes is the Content-Length, or chunkedLength.
	declaredBytes int

	// Conn.mutex protects the fields below.
	account  *Account
	listener DisconnectListener
	isClosed bool
	// writeTracker, unless nil, waits for the last frame of the response.
	writeTracker *WriteTracker
	// The deadlines are values of Server.elapsed. They apply while ReadBody waits, and while output is unsent.
	readDeadline, writeDeadline time.Duration

	// body is kept only while the handler runs. receivedBytes counts it regardless.
	body          []byte
	receivedBytes int
	isServed      bool
	receiveWindow int
	isInputEnded  bool
	hasTimedOut   bool
	// arrival is when the last frame reached the socket.
	arrival time.Time
	// maxFrameWait is the longest time that a frame before the last waited in the socket.
	maxFrameWait time.Duration
	// inputChanged wakes ReadBody. It is nil until that has to wait.
	inputChanged *sync.Cond

	sendWindow int64
	// unsent is the output that waits for a window or for the socket. It is charged to account.
	unsent bufferpool.Queue
	// sentBytes counts the data that has been framed.
	sentBytes               int64
	isOutputEnded, isQueued bool
	// isAnswered says that the whole response was sent before the input ended.
	isAnswered bool
	mark       outputMark
	// confirmation is the state of ConfirmClient.
	confirmation confirmation
}

// newStream checks what RFC 9113 requires of a request beyond the framer's checks.
func (h *http2Conn) newStream(frame *http2.MetaHeadersFrame) (*stream, error) {
	s := &stream{
		conn:          h,
		id:            frame.StreamID,
		fields:        frame.Fields,
		declaredBytes: chunkedLength,
		account:       &h.server.anonymous,
		receiveWindow: initialWindowBytes,
		sendWindow:    h.streamSendWindow,
	}
	headerBytes := 0
	requiredCount := 0
	isValid := true
	for _, field := range frame.Fields {
		headerBytes += len(field.Name) + len(": \r\n") + len(field.Value)
		switch field.Name {
		case ":method", ":scheme", ":path":
			requiredCount++
			isValid = isValid && field.Value != ""
			s.omitBody = s.omitBody || field.Name == ":method" && field.Value == http.MethodHead
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, strconv.IntSize-1)
			isValid = isValid && err == nil && (s.declaredBytes == chunkedLength || s.declaredBytes == int(length))
			s.declaredBytes = int(length)
		case "expect":
			s.expectsContinue = strings.EqualFold(field.Value, "100-continue")
		case "te":
			isValid = isValid && field.Value == "trailers"
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade", ":status", ":protocol":
			isValid = false
		}
	}
	s.hasLargeHeader = frame.Truncated || headerBytes > MaxHeaderBytes
	if !isValid || requiredCount != 3 && !frame.Truncated {
		return nil, http2.StreamError{Code: http2.ErrCodeProtocol}
	}
	return s, nil
}

// receiveLocked adds data, from a frame of frameBytes with its padding, to the body.
func (s *stream) receiveLocked(data []byte, frameBytes int, isLast bool) error {
	byteCount := s.receivedBytes + len(data)
	switch {
	case s.isAnswered && isLast:
		s.closeLocked()
		return nil
	case s.isInputEnded:
		return http2.StreamError{Code: http2.ErrCodeStreamClosed}
	case frameBytes > s.receiveWindow:
		return http2.StreamError{Code: http2.ErrCodeFlowControl}
	case s.declaredBytes != chunkedLength && (byteCount > s.declaredBytes || isLast && byteCount < s.declaredBytes):
		return http2.StreamError{Code: http2.ErrCodeProtocol}
	}
	if !s.isServed {
		if s.body == nil && len(data) >= bufferpool.MinBytes {
			s.body = bufferpool.Grow(nil, min(max(s.declaredBytes, len(data)), initialWindowBytes))
		}
		s.body = append(s.body, data...)
	}
	s.receivedBytes = byteCount
	s.receiveWindow -= frameBytes
	s.isInputEnded = isLast
	s.arrival = s.conn.socket.arrivals.lastArrival
	if !isLast {
		s.maxFrameWait = max(s.maxFrameWait, time.Since(s.arrival))
	}
	if isLast || s.declaredBytes == chunkedLength || frameBytes > len(data) {
		s.wakeReaderLocked()
	}
	return nil
}

func (s *stream) wakeReaderLocked() {
	if s.inputChanged != nil {
		s.inputChanged.Signal()
	}
}

// start passes the request to the handler. Its body needs a goroutine if ReadBody may wait.
func (s *stream) start() {
	s.conn.mutex.Lock()
	isClosed, isSmall := s.isClosed, len(s.body) < minThrottledBytes
	isWhole, length := s.isInputEnded, s.declaredBytes
	if isWhole {
		length = len(s.body)
	}
	s.conn.mutex.Unlock()
	if isClosed {
		return
	}
	if handler := s.serveHead(length); handler == nil || isWhole && isSmall {
		s.serveBody(handler)
	} else {
		go s.serveBody(handler)
	}
}

func (s *stream) serveHead(contentLength int) BodyHandler {
	handler := s.conn.server.Handler
	if s.hasLargeHeader {
		s.fields = nil
		handler.RefuseRequest(s, ErrHeaderTooLarge)
		return nil
	}
	header := headerPool.Get().(*fasthttp.RequestHeader)
	for _, field := range s.fields {
		switch {
		case field.Name == ":method":
			header.SetMethod(field.Value)
		case field.Name == ":path":
			header.SetRequestURI(field.Value)
		case !field.IsPseudo():
			header.Add(field.Name, field.Value)
		}
	}
	header.SetContentLength(contentLength)
	s.fields = nil
	s.header = header
	return handler.ServeHead(s)
}

// serveBody takes the result of serveHead.
func (s *stream) serveBody(handler BodyHandler) {
	if handler != nil {
		handler.ServeBody()
	}
	if s.header != nil {
		s.header.Reset()
		headerPool.Put(s.header)
		s.header = nil
	}
	s.dropBody()
}

// dropBody frees what the handler has not taken. Nobody is charged for it, and a client that grants
// no window can keep a refused stream open.
func (s *stream) dropBody() {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.body = nil
	s.isServed = true
}

func (s *stream) GetConn() *Conn { return s.conn.Conn }

func (s *stream) Prefetch() { prefetch.Value(s) }

func (s *stream) GetHeader() *fasthttp.RequestHeader { return s.header }

// SetAccount charges the stream to account. The connection belongs to that account until it has carried a second one.
func (s *stream) SetAccount(account *Account) {
	if account == nil {
		return
	}
	h := s.conn
	h.mutex.Lock()
	s.account = account
	h.mutex.Unlock()
	switch owner := h.socket.account.Load(); owner {
	case account, &h.server.shared:
	case &h.server.anonymous:
		h.chargeConnection(account)
	default:
		h.chargeConnection(&h.server.shared)
	}
}

func (s *stream) SetInFloor(isInFloor bool) {
	h := s.conn
	now := h.server.getElapsed()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isInFloor {
		h.lastInFloor = now
		h.recordAccountLocked(s.account)
	}
	if isInFloor != h.isInFloor && (isInFloor || now-h.lastInFloor > inFloorRetention) {
		h.isInFloor = isInFloor
		h.updateReservedCountLocked()
	}
}

func (s *stream) SetDisconnectListener(listener DisconnectListener) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if s.isClosed {
		go listener.HandleDisconnect()
	} else {
		s.listener = listener
	}
}

// PeekBody is Conn.PeekBody.
func (s *stream) PeekBody() []byte {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	return s.body
}

// ReadBody is Conn.ReadBody.
// Flow control keeps a body that is refused or throttled at its client, beyond the initial window.
func (s *stream) ReadBody(limit int, reserver Reserver) ([]byte, error) {
	length := s.header.ContentLength()
	var err error
	switch {
	case length > limit:
		err = ErrBodyTooLarge
	case length == chunkedLength:
		err = s.readUnsizedBody(limit, reserver)
	default:
		err = s.readSizedBody(length, reserver)
	}
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	return s.body, err
}

func (s *stream) readSizedBody(length int, reserver Reserver) error {
	// The initial window may arrive during the throttling, so its memory comes first.
	initialBytes := min(length, initialWindowBytes)
	var schedule BodySchedule
	if length >= minThrottledBytes {
		schedule = reserver.ScheduleBody(length)
	}
	if !reserver.Reserve(initialBytes) || !s.waitToGrantWindow(schedule, length) ||
		length > initialBytes && !reserver.Reserve(length-initialBytes) {
		return ErrOverLimit
	}
	var buffer []byte
	if length > initialBytes {
		buffer = reserver.AllocateBody(length) // This can take milliseconds, for which the event loop must not wait.
	}
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if buffer != nil {
		defer bufferpool.Release(s.body)
		s.body = append(buffer, s.body...)
	}
	for !s.isInputEnded {
		// The last byte of the window lets a client that waits for one end the stream.
		if err := s.waitForInputLocked(min(length-len(s.body), maxWindowBytes-1) + 1); err != nil {
			return err
		}
	}
	return nil
}

// waitToGrantWindow is BodySchedule.waitToRead. It ends the turn, because the event loop reads the stream's frames.
func (s *stream) waitToGrantWindow(schedule BodySchedule, byteCount int) bool {
	if schedule.Task != nil {
		defer schedule.Task.EndTurn()
	}
	return schedule.waitToRead(byteCount, s.throttleBody)
}

// readUnsizedBody reserves memory for what has arrived before it grants a window, which at most doubles the body.
func (s *stream) readUnsizedBody(limit int, reserver Reserver) error {
	var schedule BodySchedule
	for reservedBytes := 0; ; {
		s.conn.mutex.Lock()
		byteCount, isWhole := len(s.body), s.isInputEnded
		s.conn.mutex.Unlock()
		if byteCount > limit {
			return ErrBodyTooLarge
		}
		step := byteCount - reservedBytes
		if reservedBytes < minThrottledBytes && byteCount >= minThrottledBytes {
			schedule = reserver.ScheduleBody(byteCount)
		}
		if !reserver.Reserve(step) || !s.waitToGrantWindow(schedule, step) {
			return ErrOverLimit
		} else if isWhole {
			return nil
		}
		reservedBytes = byteCount
		var err error
		s.conn.mutex.Lock()
		if len(s.body) == byteCount && !s.isInputEnded {
			err = s.waitForInputLocked(max(byteCount, initialWindowBytes/2))
		}
		s.conn.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// waitForInputLocked raises the stream's window to windowBytes, and waits for a change of the input.
func (s *stream) waitForInputLocked(windowBytes int) error {
	h := s.conn
	if s.hasTimedOut {
		return ErrTimeout
	} else if s.isClosed {
		return io.ErrUnexpectedEOF
	}
	if s.inputChanged == nil {
		s.inputChanged = sync.NewCond(&h.mutex)
		s.readDeadline = h.server.getElapsed() + h.server.ReadTimeout + sweepInterval
		if s.expectsContinue {
			s.writeHeadLocked(http.StatusContinue, nil, chunkedLength, false)
		}
	}
	if windowBytes > s.receiveWindow {
		_ = h.framer.WriteWindowUpdate(s.id, uint32(windowBytes-s.receiveWindow))
		s.receiveWindow = windowBytes
	}
	h.flushUnlessReadingLocked()
	s.inputChanged.Wait()
	return nil
}

// throttleBody is Conn.throttleBody.
func (s *stream) throttleBody(byteCount int) bool {
	delay, isReserved := s.conn.server.reserveBandwidth(s.account, byteCount)
	if isReserved && delay > 0 {
		s.conn.mutex.Lock()
		s.readDeadline += delay // The wait does not count against ReadTimeout.
		s.conn.mutex.Unlock()
		time.Sleep(delay)
	}
	return isReserved
}

func (s *stream) checkTimeoutsLocked(now time.Duration) {
	if s.isAnswered && now > s.readDeadline {
		s.resetLocked(http2.ErrCodeNo)
	} else if s.inputChanged != nil && !s.isInputEnded && now > s.readDeadline {
		s.hasTimedOut = true
		s.wakeReaderLocked()
	}
	s.checkWriteDeadlineLocked(now)
}

// resetLocked ends the stream with an error that the client sees.
func (s *stream) resetLocked(code http2.ErrCode) {
	if !s.isClosed {
		_ = s.conn.framer.WriteRSTStream(s.id, code)
		s.abortLocked()
	}
}

// abortLocked closes the stream, and tells the listener of an exchange that is still open. Later output is dropped.
func (s *stream) abortLocked() {
	if s.listener != nil {
		go s.listener.HandleDisconnect() // The caller may hold the listener's own mutex.
	}
	s.conn.server.releaseOutput(s.account, s.unsent.GetLength())
	s.unsent.Discard(s.unsent.GetLength())
	if s.writeTracker != nil {
		s.writeTracker.endOffset.Store(failedOffset)
	}
	s.closeLocked()
}

func (s *stream) closeLocked() {
	s.isClosed = true
	s.listener = nil
	s.wakeReaderLocked()
	s.conn.removeStreamLocked(s)
}
