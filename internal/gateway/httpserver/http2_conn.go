package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The limits of an HTTP/2 connection. docs/tenant-api.md states them.
const (
	// MaxStreams limits the open streams of one connection. Clients open another connection beyond it.
	MaxStreams = 1024
	// maxHeaderBlockBytes is the size of a header block that ends the connection. It exceeds what proxies
	// forward, so that one client's header above MaxHeaderBytes fails only its own stream.
	maxHeaderBlockBytes = 64 << 10
	// connectionWindowBytes is granted again as data arrives, whatever becomes of the data, so no
	// stream can block another.
	connectionWindowBytes = 1 << 30

	// A frame that carries no part of a request costs one credit, and a connection without credit is closed.
	// Each sweep restores controlCreditsPerSweep. Each request and each DATA frame that is sent earns
	// controlCreditsPerUse, for its RST_STREAM, WINDOW_UPDATE, PRIORITY and PING, so a proxy's clients
	// cannot exhaust them. A WINDOW_UPDATE that returns what DATA frames used is free, however small it is.
	controlCreditsPerSweep = 1000
	controlCreditsPerUse   = 4
	// maxControlCredits outlast a sweep: enough for the frames of every stream to be answered late.
	maxControlCredits = 16 * controlCreditsPerUse * MaxStreams
)

// Values that RFC 9113 fixes. The server leaves these settings at their defaults.
const (
	frameHeaderBytes   = 9
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	headerTableBytes   = 4096
	maxWindowBytes     = math.MaxInt32
	maxStreamID        = math.MaxInt32
)

// http2Conn is the HTTP/2 state of a Conn. The event loop reads all of its frames, and a stream
// has a goroutine only while its body is large or incomplete.
type http2Conn struct {
	*Conn

	// The socket's reader owns these fields.
	frameSource io.Reader
	frames      *bufio.Reader // nil while no input is buffered
	framer      *http2.Framer
	// newStreams have a header, and have not been passed to the handler.
	newStreams []*stream
	// backlogCount is the counter that includes this connection, or nil.
	backlogCount *atomic.Int64

	// Conn.mutex protects the fields below.
	streams      map[uint32]*stream
	lastStreamID uint32
	// sendQueue has the streams that have unsent data and a window for it, in the order of their turns.
	sendQueue                    []*stream
	sendWindow, streamSendWindow int64
	// outputLimit is between minOutputLimit and maxOutputLimit.
	outputLimit int
	// writeDeadline is that of the streams in sendQueue. sentBytes counts the data of all streams.
	writeDeadline time.Duration
	sentBytes     int64
	// returnedBytes counts the WINDOW_UPDATE increments that answered sentBytes, for a stream or for the connection.
	returnedBytes int64
	// handledBytes is the end, in the socket's input, of the frames that have been handled.
	handledBytes int64
	// ungrantedBytes were received since the last update of the connection's window.
	ungrantedBytes uint32
	controlCredits int
	// lastInFloor is the Server.elapsed of the last in-floor request.
	lastInFloor time.Duration
	// isReading says that the event loop will flush when it has read this round's frames.
	isReading            bool
	hasSettings          bool
	needsTableSizeUpdate bool
	// isGoingAway says that a first GOAWAY was sent, and isEnded that the last one was.
	isGoingAway, isEnded bool
}

// mayStartHTTP2 reports whether the buffered input, which must not be empty, could be a client's connection preface.
func (c *Conn) mayStartHTTP2() bool {
	buffered, _ := c.reader.Peek(min(c.reader.Buffered(), len(http2.ClientPreface)))
	return c.requestCount == 0 && string(buffered) == http2.ClientPreface[:len(buffered)]
}

// readPreface consumes the preface, with which a client starts HTTP/2 both over TLS and in plaintext. It may wait.
func (c *Conn) readPreface() (isHTTP2 bool) {
	for c.mayStartHTTP2() {
		if c.reader.Buffered() >= len(http2.ClientPreface) {
			_, err := c.reader.Discard(len(http2.ClientPreface))
			return err == nil
		}
		if _, err := c.reader.Peek(c.reader.Buffered() + 1); err != nil {
			break
		}
	}
	return false
}

// startHTTP2 leaves the connection to the event loop for the rest of its life.
func (c *Conn) startHTTP2() {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	h := &http2Conn{
		Conn:             c,
		frameSource:      io.MultiReader(bytes.NewReader(bytes.Clone(buffered)), c.stream),
		streams:          make(map[uint32]*stream),
		outputLimit:      minOutputLimit,
		sendWindow:       initialWindowBytes,
		streamSendWindow: initialWindowBytes,
		controlCredits:   controlCreditsPerSweep,
	}
	c.releaseInput()
	c.socket.startArrivalClock()
	h.framer = http2.NewFramer(frameBuffers{h}, frameBuffers{h})
	h.framer.SetReuseFrames()
	h.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	// Huffman coding and the 32 bytes that each field counts add to a block.
	h.framer.MaxHeaderListSize = 4 * maxHeaderBlockBytes

	c.mutex.Lock()
	// An account's streams are reset at the limit. The connection, which others may share, closes only at twice that.
	c.socket.outputLimit *= 2
	c.socket.afterDrain = c.Flush
	_ = h.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBlockBytes},
	)
	_ = h.framer.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	c.http2.Store(h)
	c.mutex.Unlock()
	c.socket.ServeThen(h.serveFrames, h.finishConnection)
}

// frameBuffers connects the framer to the connection's buffers. Write needs Conn.mutex, and never fails.
type frameBuffers struct{ conn *http2Conn }

func (b frameBuffers) Read(buffer []byte) (int, error) { return b.conn.frames.Read(buffer) }

func (b frameBuffers) Write(frame []byte) (int, error) {
	output := b.conn.getOutputLocked()
	*output = append(*output, frame...)
	return len(frame), nil
}

// finishConnection closes a connection whose input has ended or is invalid.
func (h *http2Conn) finishConnection() {
	h.socket.arrivals.isStopped = true
	h.socket.waitForReset(h.socket.getWrittenBytes()) // Any of the output may be a stream's first.
	h.mutex.Lock()
	h.setBackloggedLocked(false)
	for _, s := range h.streams {
		s.abortLocked()
	}
	hasFailed := h.isEnded
	h.mutex.Unlock()
	if hasFailed { // A close with unread input could discard the GOAWAY. lingerTimeout applies.
		_, _ = io.CopyN(io.Discard, h.stream, maxDiscardBytes)
	}
	h.finish()
}

// sendLastGoAwayLocked tells the client which of its requests were not read, and ends the output.
func (h *http2Conn) sendLastGoAwayLocked(code http2.ErrCode) {
	if h.isEnded {
		return
	}
	_ = h.framer.WriteGoAway(h.lastStreamID, code, nil)
	h.isEnded = true
	h.keepAlive = false
	for _, s := range h.streams {
		s.abortLocked()
	}
	h.setPhase(phaseClosing)
	h.flushLocked()
}

// sweepStreams enforces the timeouts of the streams, and asks the client to leave a server that
// drains or is nearly full.
func (h *http2Conn) sweepStreams(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.controlCredits = max(min(h.controlCredits, maxControlCredits), controlCreditsPerSweep)
	for _, s := range h.streams {
		s.checkTimeoutsLocked(now)
	}
	h.sendQueue = slices.DeleteFunc(h.sendQueue, func(s *stream) bool { return s.isClosed })
	if !h.isGoingAway && !h.isEnded && (h.server.draining.Load() || h.lastStreamID != 0 && h.isSurplus()) {
		h.isGoingAway = true
		_ = h.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil) // Requests that cross it are still served.
	}
	h.flushLocked()
}

// HandleDisconnect implements DisconnectListener. finishConnection has told the streams' listeners.
func (h *http2Conn) HandleDisconnect() {}

// HandleEviction implements DisconnectListener. The connection is its own listener while it has streams.
func (h *http2Conn) HandleEviction() {
	var listeners []DisconnectListener
	h.mutex.Lock()
	h.keepAlive = !h.isEnded // The output ends with the last GOAWAY.
	for _, s := range h.streams {
		if s.listener != nil {
			listeners = append(listeners, s.listener)
		}
	}
	h.mutex.Unlock()
	for _, listener := range listeners {
		listener.HandleEviction()
	}
}

func (h *http2Conn) addStreamLocked(s *stream) {
	h.streams[s.id] = s
	if len(h.streams) == 1 {
		h.listener = h
		h.setPhase(phaseServing)
	}
}

func (h *http2Conn) removeStreamLocked(s *stream) {
	delete(h.streams, s.id)
	if len(h.streams) == 0 {
		h.listener = nil
		h.setPhase(phaseIdle)
	}
}
