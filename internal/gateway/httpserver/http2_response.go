package httpserver

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
)

// http2Conn.outputLimit bounds the data that a connection frames ahead of its socket. The rest waits in
// its streams, which take turns, so a large response does not delay a small one. The limit doubles whenever the
// kernel accepts that much at once, so it stays near the free part of the kernel's own buffer.
const minOutputLimit, maxOutputLimit = maxPooledOutputBytes * 3 / 4, 6 * maxPooledOutputBytes

// The representations of RFC 7541 that responses use. They need no dynamic table, whose
// search costs more than the few bytes that it saves on headers that mostly differ.
const (
	hpackLiteralName       = 0x00
	hpackLiteralStatus     = 0x08
	hpackIndexedStatusOK   = 0x88
	hpackEmptyDynamicTable = 0x20
	hpackMaxShortLength    = 0x7f
)

func (s *stream) WriteResponse(status int, headers, body []byte) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	hasBody := len(body) > 0 && !s.omitBody
	s.writeHeadLocked(status, headers, int64(len(body)), !hasBody)
	if hasBody {
		s.writeDataLocked(body, true)
	}
}

func (s *stream) StartResponse(headers []byte, byteCount int64) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.writeHeadLocked(http.StatusOK, headers, byteCount, false)
}

func (s *stream) WriteBody(data []byte) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.writeDataLocked(data, false)
}

// EndResponse resets the stream unless the body isComplete.
func (s *stream) EndResponse(isComplete bool) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if isComplete {
		s.writeDataLocked(nil, true)
	} else {
		s.listener = nil
		s.resetLocked(http2.ErrCodeInternal)
	}
}

func (s *stream) StartStream(headers []byte) { s.StartResponse(headers, chunkedLength) }

func (s *stream) WriteChunk(data []byte) { s.WriteBody(data) }

func (s *stream) EndStream() { s.EndResponse(true) }

// GetUnsentBytes returns the size of the stream's output that waits for a window or for the socket.
func (s *stream) GetUnsentBytes() int {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	return s.unsent.GetLength()
}

func (s *stream) Flush() {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.conn.flushUnlessReadingLocked()
}

func (h *http2Conn) flushUnlessReadingLocked() {
	if !h.isReading {
		h.flushStreamsLocked()
	}
}

// flushStreamsLocked writes the buffered frames, and then the streams' unsent data while the socket accepts it.
func (h *http2Conn) flushStreamsLocked() {
	for h.flushFramesLocked(); len(h.sendQueue) > 0 && h.canSendLocked(); h.flushFramesLocked() {
		for len(h.sendQueue) > 0 && h.canSendLocked() {
			s := h.sendQueue[0]
			h.sendQueue[0] = nil
			h.sendQueue = h.sendQueue[1:]
			s.isQueued = false
			s.sendUnsentLocked()
		}
	}
}

// flushFramesLocked is flushLocked, and adapts outputLimit.
func (h *http2Conn) flushFramesLocked() {
	wasFull := h.isOutputFullLocked()
	h.flushLocked()
	if h.socket.hasBacklog() {
		h.outputLimit = minOutputLimit
	} else if wasFull {
		h.outputLimit = min(2*h.outputLimit, maxOutputLimit)
	}
}

func (h *http2Conn) isOutputFullLocked() bool {
	return h.output != nil && len(*h.output) >= h.outputLimit
}

func (h *http2Conn) canSendLocked() bool {
	return h.sendWindow > 0 && !h.closed && !h.socket.hasBacklog() && !h.isOutputFullLocked()
}

func appendFrameHeader(output []byte, length int, kind http2.FrameType, flags http2.Flags, id uint32) []byte {
	output = append(output, byte(length>>16), byte(length>>8), byte(length), byte(kind), byte(flags))
	return binary.BigEndian.AppendUint32(output, id)
}

func appendFieldString(output, text []byte) []byte {
	if len(text) < hpackMaxShortLength {
		return append(append(output, byte(len(text))), text...)
	}
	output = binary.AppendUvarint(append(output, hpackMaxShortLength), uint64(len(text)-hpackMaxShortLength))
	return append(output, text...)
}

// appendFields converts complete HTTP/1.1 header lines.
func appendFields(output, lines []byte) []byte {
	for len(lines) > 0 {
		nameEnd, lineEnd := bytes.IndexByte(lines, ':'), bytes.IndexByte(lines, '\r')
		output = appendFieldString(append(output, hpackLiteralName), lines[:nameEnd])
		name := output[len(output)-nameEnd:]
		for index := range name {
			name[index] |= 'a' - 'A' // Digits and hyphens have this bit already.
		}
		output = appendFieldString(output, lines[nameEnd+len(": "):lineEnd])
		lines = lines[lineEnd+len("\r\n"):]
	}
	return output
}

// writeHeadLocked buffers a HEADERS frame. headers must be well below maxFrameBytes; byteCount may be chunkedLength.
func (s *stream) writeHeadLocked(status int, headers []byte, byteCount int64, isLast bool) {
	if s.isClosed {
		return
	}
	h := s.conn
	h.failed = status >= http.StatusBadRequest
	output := h.getOutputLocked()
	start := len(*output)
	frame := append(*output, make([]byte, frameHeaderBytes)...)
	if h.needsTableSizeUpdate {
		h.needsTableSizeUpdate = false
		frame = append(frame, hpackEmptyDynamicTable)
	}
	var digits [20]byte
	if status == http.StatusOK {
		frame = append(frame, hpackIndexedStatusOK)
	} else {
		frame = appendFieldString(append(frame, hpackLiteralStatus), strconv.AppendInt(digits[:0], int64(status), 10))
	}
	frame = appendFields(appendFields(frame, *h.server.dateLine.Load()), headers)
	if byteCount != chunkedLength {
		frame = appendFieldString(append(frame, hpackLiteralName), []byte("content-length"))
		frame = appendFieldString(frame, strconv.AppendInt(digits[:0], byteCount, 10))
	}
	flags := http2.FlagHeadersEndHeaders
	if isLast {
		flags |= http2.FlagHeadersEndStream
	}
	appendFrameHeader(frame[:start], len(frame)-start-frameHeaderBytes, http2.FrameHeaders, flags, s.id)
	*output = frame
	if isLast {
		s.finishLocked()
	}
}

// writeDataLocked buffers data as far as the windows allow, and keeps the rest in the stream.
func (s *stream) writeDataLocked(data []byte, isLast bool) {
	h := s.conn
	if s.isClosed {
		return
	}
	if isLast {
		s.isOutputEnded = true
		s.listener = nil
	}
	if s.unsent.GetLength() == 0 {
		s.writeDeadline = max(s.writeDeadline, h.server.getElapsed()+writeTimeout)
		if len(data) == 0 && isLast {
			s.writeFrameLocked(nil, 0)
		}
		for len(data) > 0 && s.sendWindow > 0 && len(h.sendQueue) == 0 && h.canSendLocked() {
			data = data[s.writeFrameLocked(data, len(data)):]
		}
	}
	if len(data) == 0 {
		return
	}
	s.unsent.Append(data)
	if !h.server.chargeOutput(s.account, len(data), h.server.MaxAccountOutputBytes) {
		s.resetLocked(http2.ErrCodeEnhanceYourCalm)
	}
	s.enqueueLocked()
}

// writeFrameLocked buffers one DATA frame from the start of data, and returns its length. data is the start of
// the stream's remaining output, which has totalBytes.
func (s *stream) writeFrameLocked(data []byte, totalBytes int) int {
	h := s.conn
	length := int(max(min(int64(len(data)), maxFrameBytes, s.sendWindow, h.sendWindow), 0))
	s.sendWindow -= int64(length)
	h.sendWindow -= int64(length)
	h.controlCredits += controlCreditsPerUse
	s.recordDataFrameLocked()
	s.startTrackedBodyLocked()
	s.recordProgressLocked(int64(length))
	isLast := s.isOutputEnded && length == totalBytes
	var flags http2.Flags
	if isLast {
		flags = http2.FlagDataEndStream
	}
	output := h.reserveOutputLocked(frameHeaderBytes + length)
	*output = append(appendFrameHeader(*output, length, http2.FrameData, flags, s.id), data[:length]...)
	if isLast {
		s.finishLocked()
	}
	return length
}

// sendUnsentLocked takes the stream's turn.
func (s *stream) sendUnsentLocked() {
	if s.unsent.GetLength() == 0 || s.sendWindow <= 0 {
		return
	}
	byteCount := s.writeFrameLocked(s.unsent.Peek(), s.unsent.GetLength())
	s.conn.server.releaseOutput(s.account, byteCount)
	s.unsent.Discard(byteCount)
	s.enqueueLocked()
}

func (s *stream) enqueueLocked() {
	if s.unsent.GetLength() > 0 && s.sendWindow > 0 && !s.isQueued {
		s.isQueued = true
		s.conn.sendQueue = append(s.conn.sendQueue, s)
	}
}

func (s *stream) addSendWindowLocked(byteCount int64) error {
	s.sendWindow += byteCount
	if s.sendWindow > maxWindowBytes {
		return http2.StreamError{Code: http2.ErrCodeFlowControl}
	}
	s.enqueueLocked()
	return nil
}

// finishLocked closes a stream whose last frame is buffered. If its client is still sending, a sweep resets
// it instead: curl drops a response that arrives together with a reset.
func (s *stream) finishLocked() {
	s.conn.addUnflushedTrackerLocked(s.writeTracker)
	s.writeTracker = nil
	if s.isInputEnded {
		s.closeLocked()
	} else {
		s.isAnswered = true
		s.readDeadline = s.conn.server.getElapsed() + sweepInterval
	}
}
