package httpserver

import (
	"bufio"
	"errors"
	"sync"

	"golang.org/x/net/http2"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const (
	// maxFramesPerRound keeps a connection's turn below a millisecond. The connections that have more
	// to read share it, so that a flood on many of them does not lengthen the round for everyone.
	maxFramesPerRound = 256
	// minFramesPerTurn repays a turn's read and write.
	minFramesPerTurn = 8
)

var frameReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeaderBlockBytes) }}

// serveFrames is the connection's handler on the event loop. It reads frames before it
// serves their requests, so that it finds a body, or a cancellation, that follows its header.
func (h *http2Conn) serveFrames() (isDone bool) {
	if h.frames == nil {
		h.frames = frameReaderPool.Get().(*bufio.Reader)
		h.frames.Reset(h.frameSource)
	}
	clock := h.socket.arrivals
	clock.mayBeLate = clock.mayBeLate || !h.socket.HasRecentInput()
	var err error
	for remaining := h.getFrameShare(); remaining > 0 && err == nil; remaining-- {
		err = h.readFrame()
	}
	isDone = err != nil && err != eventloop.ErrWouldBlock
	code, isInvalid := err.(http2.ConnectionError) //nolint:errorlint // It is never wrapped.
	if isDone && !isInvalid {
		h.socket.recordEnd(err)
	} else if !isDone {
		for _, s := range h.newStreams {
			s.start()
		}
	}
	h.socket.SetWeight(len(h.newStreams))
	clear(h.newStreams)
	h.newStreams = h.newStreams[:0]

	h.mutex.Lock()
	h.isReading = false
	h.handledBytes = clock.order.readBytes
	if err == nil {
		h.handledBytes -= int64(h.frames.Buffered())
	}
	h.setBackloggedLocked(err == nil)
	if isInvalid {
		h.sendLastGoAwayLocked(http2.ErrCode(code))
	}
	h.flushStreamsLocked()
	h.mutex.Unlock()

	if err == nil {
		clock.mayBeLate = true
		h.socket.Reschedule()
	} else if isDone || h.frames.Buffered() == 0 {
		h.frames.Reset(nil)
		frameReaderPool.Put(h.frames)
		h.frames = nil
	}
	return isDone
}

// setBackloggedLocked records whether the turn has left input unread. Reserved connections share only among themselves.
// A connection stays counted during its turn, because turns may run concurrently.
func (h *http2Conn) setBackloggedLocked(isBacklogged bool) {
	previous := h.backlogCount
	h.backlogCount = nil
	if isBacklogged {
		h.backlogCount = &h.server.otherBacklogCount
		if h.isReserved {
			h.backlogCount = &h.server.reservedBacklogCount
		}
		h.backlogCount.Add(1)
	}
	if previous != nil {
		previous.Add(-1)
	}
}

// getFrameShare returns the count of frames for this turn. An unreserved connection
// whose last response was an error gets the least: a flood of refusals may stay below maxFramesPerRound on each.
func (h *http2Conn) getFrameShare() int {
	connectionCount := 1
	if h.backlogCount != nil {
		connectionCount = int(h.backlogCount.Load())
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failed && !h.isReserved {
		return minFramesPerTurn
	}
	return max(maxFramesPerRound/connectionCount, minFramesPerTurn)
}

// bufferFrame buffers the next frame whole, with the CONTINUATION frames of a header block, because
// the framer cannot resume.
func (h *http2Conn) bufferFrame() error {
	for start, frameCount := 0, 1; ; frameCount++ {
		buffered, err := h.frames.Peek(start + frameHeaderBytes)
		if err != nil {
			return err
		}
		header := buffered[start:]
		length := int(header[0])<<16 | int(header[1])<<8 | int(header[2])
		start += frameHeaderBytes + length
		if length > maxFrameBytes {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		} else if start+frameHeaderBytes > maxHeaderBlockBytes || frameCount > maxFramesPerRound {
			return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		kind, flags := http2.FrameType(header[3]), http2.Flags(header[4])
		if kind != http2.FrameHeaders && kind != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders) {
			_, err = h.frames.Peek(start)
			return err
		}
	}
}

// readFrame handles one frame. It returns an http2.ConnectionError, or the socket's error.
func (h *http2Conn) readFrame() error {
	if err := h.bufferFrame(); err != nil {
		return err
	}
	header, err := h.framer.ReadFrameHeader()
	var frame http2.Frame
	if err == nil {
		frame, err = h.framer.ReadFrameForHeader(header)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReading = true
	if h.isEnded {
		return http2.ConnectionError(http2.ErrCodeNo)
	}
	if err == nil {
		err = h.handleFrameLocked(frame)
	}
	if err != nil {
		err = h.handleErrorLocked(header, err)
	}
	if err == nil && h.controlCredits < 0 {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return err
}

// handleErrorLocked resets the stream of a stream error, and returns any other error as an http2.ConnectionError.
func (h *http2Conn) handleErrorLocked(header http2.FrameHeader, err error) error {
	if code, isConnectionError := errors.AsType[http2.ConnectionError](err); isConnectionError {
		return code
	}
	failure, isStreamError := errors.AsType[http2.StreamError](err)
	if header.Type == http2.FrameHeaders && header.StreamID%2 == 1 {
		h.lastStreamID = max(h.lastStreamID, header.StreamID)
	}
	if !isStreamError || h.isIdleLocked(header.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if s := h.streams[header.StreamID]; s != nil {
		s.resetLocked(failure.Code)
	} else {
		_ = h.framer.WriteRSTStream(header.StreamID, failure.Code)
	}
	return nil
}

// isIdleLocked reports whether the client has never opened the stream.
func (h *http2Conn) isIdleLocked(id uint32) bool { return id > h.lastStreamID || id%2 == 0 }

func (h *http2Conn) handleFrameLocked(frame http2.Frame) error {
	if _, isSettings := frame.(*http2.SettingsFrame); !isSettings && !h.hasSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return h.handleHeadersLocked(frame)
	case *http2.DataFrame:
		return h.handleDataLocked(frame)
	}
	h.controlCredits--
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		return h.handleSettingsLocked(frame)
	case *http2.WindowUpdateFrame:
		return h.handleWindowUpdateLocked(frame)
	case *http2.RSTStreamFrame:
		if h.isIdleLocked(frame.StreamID) {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		} else if s := h.streams[frame.StreamID]; s != nil {
			s.mark.recordReset(h.socket.arrivals, h.backlogCount != nil)
			s.abortLocked()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return h.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (h *http2Conn) handleHeadersLocked(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	switch {
	case id%2 == 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case id <= h.lastStreamID: // A trailer, whose fields are ignored. It may have crossed the stream's reset.
		h.controlCredits--
		if s := h.streams[id]; s == nil {
			return nil
		} else if frame.StreamEnded() && len(frame.PseudoFields()) == 0 {
			return s.receiveLocked(nil, 0, true)
		}
		return http2.StreamError{Code: http2.ErrCodeProtocol}
	case len(h.streams) >= MaxStreams:
		h.controlCredits--
		return http2.StreamError{Code: http2.ErrCodeRefusedStream}
	}
	h.lastStreamID = id
	h.controlCredits += controlCreditsPerUse
	s, err := h.newStream(frame)
	if err != nil {
		return err
	}
	h.addStreamLocked(s)
	h.newStreams = append(h.newStreams, s)
	return s.receiveLocked(nil, 0, frame.StreamEnded())
}

func (h *http2Conn) handleDataLocked(frame *http2.DataFrame) error {
	if h.isIdleLocked(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if len(frame.Data()) == 0 {
		h.controlCredits--
	}
	h.ungrantedBytes += frame.Length
	if h.ungrantedBytes >= connectionWindowBytes/2 {
		_ = h.framer.WriteWindowUpdate(0, h.ungrantedBytes)
		h.ungrantedBytes = 0
	}
	if s := h.streams[frame.StreamID]; s != nil {
		return s.receiveLocked(frame.Data(), int(frame.Length), frame.StreamEnded())
	}
	return nil // It crossed the stream's reset.
}

func (h *http2Conn) handleSettingsLocked(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if !h.hasSettings {
		h.hasSettings = true
		h.setPhase(phaseIdle)
	}
	previousWindow := h.streamSendWindow
	h.controlCredits -= frame.NumSettings() + len(h.streams)/controlCreditsPerUse // A change visits every stream.
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			h.streamSendWindow = int64(setting.Val)
		}
		h.needsTableSizeUpdate = h.needsTableSizeUpdate || setting.ID == http2.SettingHeaderTableSize
		return setting.Valid()
	}); err != nil {
		return err
	}
	for _, s := range h.streams {
		if s.addSendWindowLocked(h.streamSendWindow-previousWindow) != nil {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	return h.framer.WriteSettingsAck()
}

func (h *http2Conn) handleWindowUpdateLocked(frame *http2.WindowUpdateFrame) error {
	if returnedBytes := h.returnedBytes + int64(frame.Increment); returnedBytes <= 2*h.sentBytes {
		h.returnedBytes = returnedBytes
		h.controlCredits++
	}
	if frame.StreamID == 0 {
		h.sendWindow += int64(frame.Increment)
		if h.sendWindow > maxWindowBytes {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if h.isIdleLocked(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	} else if s := h.streams[frame.StreamID]; s != nil {
		return s.addSendWindowLocked(int64(frame.Increment))
	}
	return nil
}
