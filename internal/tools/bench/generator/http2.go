package generator

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	// assumedStreamLimit applies until the server's settings arrive. RFC 9113 recommends no lower limit.
	assumedStreamLimit = 100
	// receiveWindowBytes exceeds maxBodyBytes, so only the connection's window needs updates.
	receiveWindowBytes = 1 << 30
)

// Values that RFC 9113 fixes.
const (
	frameHeaderBytes   = 9
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	headerTableBytes   = 4096
)

// session is the HTTP/2 state of a connection. Its requests of one tick share one write.
type session struct {
	framer              *http2.Framer
	input, output, head bytes.Buffer
	encoder             *hpack.Encoder
	decoder             *hpack.Decoder
	streams             map[uint32]*stream
	// uploads are the streams whose bodies wait for a window, oldest first.
	uploads []*stream
	// headerStream receives the fields that the decoder emits; it is nil for a stream that has ended.
	headerStream *stream

	nextStreamID, streamLimit, ungrantedBytes uint32
	sendWindow, streamSendWindow              int
	// lastInput is the time of the last read.
	lastInput           int64
	isDirty, isDraining bool
}

// stream is an exchange in flight on a session.
type stream struct {
	id       uint32
	exchange *exchange
	// response is nil until its header has arrived.
	response    *response
	unsent      []byte
	sendWindow  int
	deadline    int64
	isMalformed bool
}

func (g *generator) startSession(c *connection) {
	s := &session{
		streams:          make(map[uint32]*stream),
		nextStreamID:     1,
		streamLimit:      assumedStreamLimit,
		sendWindow:       initialWindowBytes,
		streamSendWindow: initialWindowBytes,
	}
	s.framer = http2.NewFramer(&s.output, &s.input) // Its writes cannot fail.
	s.framer.SetReuseFrames()
	s.encoder = hpack.NewEncoder(&s.head)
	s.decoder = hpack.NewDecoder(headerTableBytes, s.handleField)
	s.output.WriteString(http2.ClientPreface)
	_ = s.framer.WriteSettings(
		http2.Setting{ID: http2.SettingEnablePush},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
	)
	_ = s.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	c.session = s
	c.deadline = math.MaxInt64 - 1 // Only the end of the run closes it.
	c.pool.sessions = append(c.pool.sessions, c)
	g.markDirty(c)
}

func (g *generator) markDirty(c *connection) {
	if !c.session.isDirty {
		c.session.isDirty = true
		g.dirtySessions = append(g.dirtySessions, c)
	}
}

func (g *generator) flushSessions() {
	for _, c := range g.dirtySessions {
		c.session.isDirty = false
		if g.isOpen(c) {
			g.writeFrames(c)
		}
	}
	g.dirtySessions = g.dirtySessions[:0]
}

func (g *generator) writeFrames(c *connection) {
	output := &c.session.output
	c.unsent = output.Bytes()
	g.writeRequest(c)
	output.Next(output.Len() - len(c.unsent))
}

// sendStream adds an exchange to the first session that has room, or else to a new one.
func (g *generator) sendStream(e *exchange, p *pool, deadline int64) {
	if index := slices.IndexFunc(p.sessions, func(c *connection) bool {
		return !c.session.isDraining && uint32(len(c.session.streams)) < c.session.streamLimit
	}); index >= 0 {
		e.connection = p.sessions[index]
	} else {
		e.connection, e.attempt.Failure = g.connect(p)
		if e.connection == nil {
			g.finishAttempt(e, 0)
			return
		}
	}
	s := e.connection.session
	next := &stream{id: s.nextStreamID, exchange: e, sendWindow: s.streamSendWindow, deadline: deadline}
	s.streams[next.id] = next
	s.nextStreamID += 2
	s.isDraining = s.nextStreamID > math.MaxInt32
	e.stream = next

	head, body, _ := bytes.Cut(g.encodeRequest(e), []byte("\r\n\r\n"))
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID:      next.id,
		BlockFragment: s.encodeHead(p.scheme, string(head)),
		EndStream:     len(body) == 0,
		EndHeaders:    true,
	})
	next.unsent = body
	if !s.upload(next) {
		next.unsent = slices.Clone(next.unsent)
		s.uploads = append(s.uploads, next)
	}
	g.markDirty(e.connection)
}

// encodeHead converts the head of encodeRequest, whose first header is Host, to a header block.
func (s *session) encodeHead(scheme, head string) []byte {
	s.head.Reset()
	writeField := func(name, value string) { _ = s.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	method, head, _ := strings.Cut(head, " ")
	path, head, _ := strings.Cut(head, " HTTP/1.1\r\nHost")
	writeField(":method", method)
	writeField(":scheme", scheme)
	writeField(":path", path)
	for line := range strings.SplitSeq(head, "\r\n") {
		if name, value, _ := strings.Cut(line, ": "); name == "" {
			writeField(":authority", value)
		} else {
			writeField(getLowercaseName(name), value)
		}
	}
	return s.head.Bytes()
}

// getLowercaseName is strings.ToLower, without its allocation for the headers of most requests.
func getLowercaseName(name string) string {
	for _, lowercase := range [...]string{"authorization", "idempotency-key", "content-type", "content-length"} {
		if len(name) == len(lowercase) && strings.EqualFold(name, lowercase) {
			return lowercase
		}
	}
	return strings.ToLower(name)
}

// upload sends as much of a body as the windows allow, and reports whether none is left.
func (s *session) upload(next *stream) (isDone bool) {
	for len(next.unsent) > 0 {
		length := min(len(next.unsent), maxFrameBytes, next.sendWindow, s.sendWindow)
		if length <= 0 {
			return false
		}
		_ = s.framer.WriteData(next.id, length == len(next.unsent), next.unsent[:length])
		next.unsent = next.unsent[length:]
		next.sendWindow -= length
		s.sendWindow -= length
	}
	next.unsent = nil
	return true
}

func (g *generator) readFrames(c *connection, data []byte) {
	s := c.session
	s.lastInput = g.tickTime
	s.input.Write(data)
	for {
		header := s.input.Bytes()
		if len(header) < frameHeaderBytes ||
			len(header) < frameHeaderBytes+int(header[0])<<16+int(header[1])<<8+int(header[2]) {
			break
		}
		frame, err := s.framer.ReadFrame()
		if err != nil || g.handleFrame(s, frame) != nil {
			g.closeConnection(c, history.FailureMalformed)
			return
		}
	}
	s.uploads = slices.DeleteFunc(s.uploads, s.upload)
	if s.isDraining && len(s.streams) == 0 {
		g.closeConnection(c, history.FailureNone)
	} else if s.output.Len() > 0 {
		g.markDirty(c)
	}
}

func (g *generator) handleFrame(s *session, frame http2.Frame) error {
	current := s.streams[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return g.handleHeaders(s, current, frame)
	case *http2.ContinuationFrame, *http2.PushPromiseFrame: // No response of the tenant API needs one.
		return errMalformedResponse
	case *http2.DataFrame:
		return g.handleData(s, current, frame)
	case *http2.RSTStreamFrame:
		if current != nil && frame.ErrCode == http2.ErrCodeRefusedStream {
			g.endStream(s, current, history.FailureConnect)
		} else if current != nil {
			g.endStream(s, current, history.FailureReset)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			s.sendWindow += int(frame.Increment)
		} else if current != nil {
			current.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			s.applySettings(frame)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return s.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		s.isDraining = true
		for id, unread := range s.streams {
			if id > frame.LastStreamID {
				g.endStream(s, unread, history.FailureConnect)
			}
		}
	}
	return nil
}

func (s *session) applySettings(frame *http2.SettingsFrame) {
	if limit, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
		s.streamLimit = limit
	}
	if size, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
		s.encoder.SetMaxDynamicTableSizeLimit(size)
	}
	if window, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		for _, open := range s.streams {
			open.sendWindow += int(window) - s.streamSendWindow
		}
		s.streamSendWindow = int(window)
	}
	_ = s.framer.WriteSettingsAck()
}

func (g *generator) handleHeaders(s *session, current *stream, frame *http2.HeadersFrame) error {
	if current != nil && current.response == nil {
		current.response = g.acquireResponse()
	}
	s.headerStream = current
	_, err := s.decoder.Write(frame.HeaderBlockFragment())
	if errors.Join(err, s.decoder.Close()) != nil || current != nil && current.isMalformed {
		return errMalformedResponse
	}
	if current != nil && frame.StreamEnded() {
		g.completeStream(s, current)
	}
	return nil
}

func (s *session) handleField(field hpack.HeaderField) {
	current := s.headerStream
	if current == nil {
		return
	}
	var err error
	if field.Name == ":status" {
		var status uint64
		status, err = strconv.ParseUint(field.Value, 10, 16)
		current.response.status = uint16(status)
	} else {
		err = current.response.parseHeader([]byte(field.Name), field.Value)
	}
	current.isMalformed = current.isMalformed || err != nil
}

func (g *generator) handleData(s *session, current *stream, frame *http2.DataFrame) error {
	s.ungrantedBytes += frame.Length
	if s.ungrantedBytes >= receiveWindowBytes/2 {
		_ = s.framer.WriteWindowUpdate(0, s.ungrantedBytes)
		s.ungrantedBytes = 0
	}
	if current == nil {
		return nil
	}
	// With thousands of streams neither is in the processor's cache, so the loads must overlap.
	prefetch.Value(current.exchange)
	prefetch.Value(current.response)
	if current.response == nil || len(current.response.body) > maxBodyBytes {
		return errMalformedResponse
	}
	current.response.appendBody(frame.Data())
	g.recordTokens(current.exchange, current.response)
	if frame.StreamEnded() {
		g.completeStream(s, current)
	}
	return nil
}

func (g *generator) completeStream(s *session, current *stream) {
	current.response.state = stateDone
	if len(current.unsent) > 0 {
		_ = s.framer.WriteRSTStream(current.id, http2.ErrCodeCancel)
	}
	g.endStream(s, current, history.FailureNone)
}

// cancelStream is the HTTP/2 form of closing an exchange's connection.
func (g *generator) cancelStream(c *connection, current *stream, failure history.Failure) {
	_ = c.session.framer.WriteRSTStream(current.id, http2.ErrCodeCancel)
	g.markDirty(c)
	g.endStream(c.session, current, failure)
}

func (g *generator) endStream(s *session, current *stream, failure history.Failure) {
	delete(s.streams, current.id)
	current.unsent = nil
	g.endExchange(current.exchange, current.response, failure)
}

// expireStreams cancels the streams whose deadline is at or before now. It reports whether the
// connection has been silent for the whole timeout of one, and so should be replaced.
func (g *generator) expireStreams(c *connection, now int64) (isSilent bool) {
	for _, open := range c.session.streams {
		if open.deadline <= now {
			isSilent = isSilent || c.session.lastInput < open.deadline-g.config.Scenario.Client.Timeout.Microseconds()
			g.cancelStream(c, open, history.FailureTimeout)
		}
	}
	return isSilent
}
