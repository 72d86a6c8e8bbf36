package httpserver

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/base/prefetch"
)

const (
	maxPooledOutputBytes = 64 << 10
	// An output beyond that grows in few steps, because each step copies it.
	outputGrowthFactor, maxOutputGrowthBytes = 8, 512 << 10
	// maxRecordBytes is the most plaintext in a TLS record.
	maxRecordBytes = 16 << 10
)

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// WriteResponse buffers a whole response and ends the exchange. headers holds
// complete lines. Before the body is read, only the handler may call it.
func (c *Conn) WriteResponse(status int, headers, body []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.appendHeadLocked(status, headers)
	*output = strconv.AppendInt(append(*output, "Content-Length: "...), int64(len(body)), 10)
	*output = append(*output, "\r\n\r\n"...)
	if !c.omitBody {
		*output = append(*output, body...)
	}
	c.endLocked()
}

// StartStream buffers the head of a chunked response with status 200.
func (c *Conn) StartStream(headers []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.appendHeadLocked(http.StatusOK, headers)
	*output = append(*output, "Transfer-Encoding: chunked\r\n\r\n"...)
}

// WriteChunk buffers a non-empty part of a stream.
func (c *Conn) WriteChunk(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.getOutputLocked()
	*output = append(strconv.AppendInt(*output, int64(len(data)), 16), "\r\n"...)
	*output = append(append(*output, data...), "\r\n"...)
}

// EndStream buffers the end of a stream and ends the exchange.
func (c *Conn) EndStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.getOutputLocked()
	*output = append(*output, "0\r\n\r\n"...)
	c.endLocked()
}

// PrefetchSocket starts to load the state that Flush reads.
func (c *Conn) PrefetchSocket() { prefetch.Value(c.socket.Socket) }

// Flush writes the buffered output without blocking. It is safe at any time.
func (c *Conn) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if h := c.http2.Load(); h != nil {
		h.flushStreamsLocked()
	} else {
		c.flushLocked()
	}
}

func (c *Conn) getOutputLocked() *[]byte {
	if c.output == nil {
		c.output = outputPool.Get().(*[]byte)
	}
	return c.output
}

// reserveOutputLocked is getOutputLocked with room for byteCount more bytes.
func (c *Conn) reserveOutputLocked(byteCount int) *[]byte {
	output := c.getOutputLocked()
	if length := len(*output); length+byteCount > cap(*output) && length >= maxPooledOutputBytes/2 {
		byteCount += min(outputGrowthFactor*length, maxOutputGrowthBytes)
	}
	*output = bufferpool.Grow(*output, byteCount)
	return output
}

func (c *Conn) appendHeadLocked(status int, headers []byte) *[]byte {
	output := c.getOutputLocked()
	head := strconv.AppendInt(append(*output, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	head = append(head, *c.server.dateLine.Load()...)
	c.failed = status >= http.StatusBadRequest
	if c.server.draining.Load() || (c.unreadBytes != 0 && !c.canDiscardBody()) {
		c.keepAlive = false
	} else if c.keepAlive && c.isSurplus() {
		c.keepAlive, c.closesFully = false, c.unreadBytes == 0
	}
	c.socket.SetPriority(c.choosePriority())
	if !c.keepAlive {
		head = append(head, "Connection: close\r\n"...)
	} else if !c.isHTTP11 {
		head = append(head, "Connection: keep-alive\r\n"...)
	}
	*output = append(head, headers...)
	return output
}

func (c *Conn) endLocked() {
	c.open, c.listener = false, nil
	c.addUnflushedTrackerLocked(c.writeTracker)
	c.writeTracker = nil
	if c.keepAlive {
		c.setPhase(phaseIdle)
	} else {
		c.setPhase(phaseClosing)
	}
	if c.isWaitingForEnd {
		c.socket.Reschedule()
	}
}

func (c *Conn) flushLocked() {
	output := c.output
	if output == nil {
		return
	}
	c.output = nil
	c.updateMarksLocked()
	c.dropOutputIfClientLeftLocked()
	err := c.writeOutput(*output)
	c.updateTrackersLocked(err)
	if err != nil ||
		!c.open && c.closesFully && !c.socket.hasBacklog() && c.socket.getUnacknowledgedBytes() <= drainStepBytes {
		_ = c.socket.Close()
		c.closed = true
	} else if !c.open && !c.keepAlive {
		c.socket.closeWrite()
	}
	if cap(*output) <= maxPooledOutputBytes {
		*output = (*output)[:0]
		outputPool.Put(output)
	} else {
		bufferpool.Release(*output)
	}
}

// writeOutput makes one system call. crypto/tls would make one for each record, and each may wake the client.
func (c *Conn) writeOutput(output []byte) error {
	if c.server.TLS == nil || len(output) <= maxRecordBytes {
		_, err := c.stream.Write(output)
		return err
	}
	c.socket.collectRecords(len(output))
	_, err := c.stream.Write(output)
	return cmp.Or(c.socket.writeRecords(), err)
}
