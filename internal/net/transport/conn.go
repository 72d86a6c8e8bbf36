// Package transport carries frames between nodes over mutual TLS.
//
// A frame is a 4-byte little-endian payload length, a type byte and the payload.
// Sending never blocks: output is buffered up to a limit, past which the
// connection closes, and every protocol on top recovers from a lost connection.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// MaxFrameBytes limits the payload of one frame.
	MaxFrameBytes = 64 << 20
	// maxSnapshotBytes replaces MaxFrameBytes for a guard's catalog, whose size 0.4.0 did not limit.
	maxSnapshotBytes = 1 << 30
	// MaxBacklogBytes limits the unsent output of one connection, in addition to one catalog snapshot.
	MaxBacklogBytes = 128 << 20

	headerBytes = 5
	// retainedBufferBytes is the largest buffer that a connection keeps for reuse.
	retainedBufferBytes = 256 << 10
	// flushStepBytes of output are encrypted and written at a time. Each write may wake the peer, which answers.
	flushStepBytes = 1<<20 + 64<<10
)

// Conn is a framed connection. One goroutine may Read; any may send.
type Conn struct {
	Peer            pki.Identity
	PeerIncarnation protocol.Incarnation
	PeerSoftware    Software
	// OnPartialFrame, if set, is called by Read when it has received more of a frame, but not its end.
	OnPartialFrame func()

	tls      *tls.Conn
	socket   *socket
	reader   *bufio.Reader
	versions *VersionTracker
	// announcedVersion is that of this node's hello.
	announcedVersion codec.ClusterVersion
	// initialExpiry is that of this node's certificate at the start of the handshake.
	initialExpiry time.Time
	contactedAt   atomic.Pointer[time.Time]
	// epochEnd ends with the epoch in which a gateway or a worker was accepted. It is nil on other connections.
	epochEnd context.Context
	// payload holds a frame that is larger than the buffered input; missingBytes of it are still to be read.
	payload      []byte
	frame        protocol.Frame
	missingBytes int

	flushMutex sync.Mutex // orders flushes; protects spare
	spare      []byte

	mutex     sync.Mutex // protects the fields below
	encoder   codec.Coder
	scheduled bool
}

// CountSegments is eventloop.Socket.CountSegments. The connection's Endpoint must have a Loop.
func (c *Conn) CountSegments() (sentCount, retransmittedCount uint32, ok bool) {
	return c.socket.Conn.(*eventloop.Socket).CountSegments()
}

// IsRetransmitting is eventloop.Socket.IsRetransmitting, with the same requirement as CountSegments.
func (c *Conn) IsRetransmitting() bool { return c.socket.Conn.(*eventloop.Socket).IsRetransmitting() }

// GetPeerLimits returns the limits in the peer's certificate.
func (c *Conn) GetPeerLimits() pki.Limits { return pki.GetLimits(c.socket.expiry.Load().watch.Peer) }

// HasEpochEnded reports whether RaiseEpoch has made the connection obsolete. It is then closed asynchronously.
func (c *Conn) HasEpochEnded() bool { return c.epochEnd != nil && c.epochEnd.Err() != nil }

// Read returns the next frame. The payload is valid until the next Read.
func (c *Conn) Read() (protocol.Frame, []byte, error) {
	for {
		frame, payload, err := c.readFrame()
		switch {
		case frame < frameClusterVersion || err != nil:
			return frame, payload, err
		case frame == frameClusterVersion:
			err = c.handleClusterVersion(payload)
		case frame == frameRevocations:
			err = c.socket.expiry.Load().handleRevocations(payload)
		default:
			err = c.socket.expiry.Load().handleRenewal(payload)
		}
		if err != nil {
			return 0, nil, err
		}
	}
}

func (c *Conn) readFrame() (protocol.Frame, []byte, error) {
	// Every step can resume after eventloop.ErrWouldBlock.
	if c.missingBytes == 0 {
		c.payload = retainBuffer(c.payload)
		header, err := c.reader.Peek(headerBytes)
		if err != nil {
			return 0, nil, err
		}
		length := int(binary.LittleEndian.Uint32(header))
		c.frame = protocol.Frame(header[4])
		if length > MaxFrameBytes &&
			(c.frame != protocol.FrameCatalogSnapshot || c.Peer.Role != pki.RoleGuard || length > maxSnapshotBytes) {
			return 0, nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, MaxFrameBytes)
		}
		_, _ = c.reader.Discard(headerBytes) // Peek has buffered these bytes.
		if length <= c.reader.Buffered() {
			payload, _ := c.reader.Peek(length)
			_, _ = c.reader.Discard(length)
			return c.frame, payload[:length:length], nil
		}
		c.payload, c.missingBytes = bufferpool.Grow(c.payload[:0], length)[:length], length
	}
	payload := c.payload
	count, err := io.ReadFull(c.reader, payload[len(payload)-c.missingBytes:])
	c.missingBytes -= count
	if count > 0 && c.missingBytes > 0 && c.OnPartialFrame != nil {
		c.OnPartialFrame()
	}
	return c.frame, payload, err
}

// Serve passes each frame to handle on the event loop, until the connection or handle fails.
// handle must not block or retain the payload. The connection's Endpoint must have a Loop.
func (c *Conn) Serve(handle func(protocol.Frame, []byte) error) (err error) {
	polled := c.socket.Conn.(*eventloop.Socket)
	polled.Serve(func() bool {
		for {
			frame, payload, readErr := c.Read()
			if readErr == eventloop.ErrWouldBlock {
				return false
			} else if err = readErr; err == nil {
				err = handle(frame, payload)
			}
			if err != nil {
				return true
			} else if frame == protocol.FrameBodyBlock {
				polled.ExtendReadBudget(flushStepBytes)
			} else if frame == protocol.FrameChunk && len(payload) > protocol.OutputBlockBytes {
				polled.ExtendReadBudget(protocol.MaxReadAheadBytes / 2) // The worker sends the other half meanwhile.
			}
		}
	})
	return cmp.Or(err, net.ErrClosed)
}

// SetUrgent is eventloop.Socket.SetUrgent. The connection's Endpoint must have a Loop.
func (c *Conn) SetUrgent() { c.socket.Conn.(*eventloop.Socket).SetUrgent() }

// SetBulk gives the connection's input eventloop.PriorityBulk. The connection's Endpoint must have a Loop.
func (c *Conn) SetBulk() { c.socket.Conn.(*eventloop.Socket).SetPriority(eventloop.PriorityBulk) }

// Raw is an encoded payload, for relaying a frame.
type Raw []byte

// Code implements codec.Codable, for encoding only.
func (r Raw) Code(c *codec.Coder) { codec.Array(c, r) }

// Enqueue encodes a frame into the output buffer, for a later Flush or FlushSoon.
func (c *Conn) Enqueue(frame protocol.Frame, message codec.Codable) {
	c.mutex.Lock()
	start := len(c.encoder.GetBuffer())
	c.encoder = codec.NewEncoder(append(c.encoder.GetBuffer(), 0, 0, 0, 0, byte(frame)))
	c.encoder.SetClusterVersion(c.versions.Get())
	message.Code(&c.encoder)
	buffer := c.encoder.GetBuffer()
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerBytes))
	if frame == protocol.FrameCatalogSnapshot {
		c.socket.snapshotBytes.Store(int64(len(buffer) - start))
	}
	c.mutex.Unlock()
}

// ReserveOutput lets the next Enqueue of a frame with a body of byteCount bytes use a pooled buffer.
func (c *Conn) ReserveOutput(byteCount int) {
	const maxFieldBytes = 1 << 10 // More than the other fields of a usual frame.
	if byteCount < bufferpool.MinBytes {
		return
	}
	c.mutex.Lock()
	c.encoder = codec.NewEncoder(bufferpool.Grow(c.encoder.GetBuffer(), byteCount+maxFieldBytes))
	c.mutex.Unlock()
}

// Flush encrypts the enqueued frames and writes them, with one non-blocking
// system call for each flushStepBytes, on the caller's goroutine.
func (c *Conn) Flush() {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.mutex.Lock()
	output := c.encoder.GetBuffer()
	c.encoder, c.scheduled = codec.NewEncoder(c.spare[:0]), false
	c.mutex.Unlock()
	for start := 0; start < len(output); start += flushStepBytes {
		step := output[start:min(start+flushStepBytes, len(output))]
		c.socket.reserveRecords(len(step))
		if _, err := c.tls.Write(step); err != nil {
			c.Close()
			break
		}
		c.socket.flush()
	}
	c.spare = retainBuffer(output)
}

// FlushSoon flushes on another goroutine, together with what is enqueued meanwhile.
func (c *Conn) FlushSoon() {
	c.mutex.Lock()
	scheduled := c.scheduled
	c.scheduled = true
	c.mutex.Unlock()
	if !scheduled {
		go c.Flush()
	}
}

// Send is Enqueue and FlushSoon.
func (c *Conn) Send(frame protocol.Frame, message codec.Codable) {
	c.Enqueue(frame, message)
	c.FlushSoon()
}

// GetBacklog returns the count of flushed bytes that the kernel has not accepted.
func (c *Conn) GetBacklog() int { return int(c.socket.backlog.Load()) }

// Close closes the connection and drops unsent output. Read then returns an error.
func (c *Conn) Close() { _ = c.socket.Close() }

// retainBuffer takes a buffer that is no longer in use, and returns it unless it is too large to keep.
func retainBuffer(buffer []byte) []byte {
	if cap(buffer) > retainedBufferBytes {
		bufferpool.Release(buffer)
		return nil
	}
	return buffer
}
