package replication

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	streamVersion = 1
	// streamIdleTimeout ends a stream that makes no progress.
	streamIdleTimeout = 30 * time.Second
	// streamBytesPerSecond limits all the streams that a replica sends, so that they leave the disks,
	// the processors and the network to commits. It is several times the growth of the sealed log at peak.
	streamBytesPerSecond = 64 << 20
	streamBurstBytes     = 256 << 10
)

type streamKind uint8

const (
	streamTransfer streamKind = 1 // the opener is a leader that catches up a follower
	streamHistory  streamKind = 2 // the opener reads sealed segments, then the pruned checkpoint
	// streamPrunedFiles exists from cluster version 1. The opener reads the PrunedFiles for LastIndex.
	streamPrunedFiles streamKind = 3
)

// streamRequest starts a stream, in the fixed-size encoding of encoding/binary.
type streamRequest struct {
	Version               uint8
	Kind                  streamKind
	Term                  uint64 // of a transfer's leader
	FirstIndex, LastIndex uint64 // of the requested history
}

// idleConn applies streamIdleTimeout to each read and write.
type idleConn struct{ net.Conn }

func (c idleConn) Read(data []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(data)
}

func (c idleConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// pacedWriter writes no faster than limiter allows.
type pacedWriter struct {
	ctx     context.Context
	limiter *rate.Limiter
	writer  io.Writer
}

func (w pacedWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, streamBurstBytes) {
		if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return total, err
		}
		count, err := w.writer.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// stream carries fixed-size values and sections of unknown length.
type stream struct{ *bufio.ReadWriter }

// useStream calls use, and closes conn afterwards or when the replica stops.
func (g *Group) useStream(conn net.Conn, use func(stream) error) error {
	closeConn := func() { _ = conn.Close() }
	defer closeConn()
	defer context.AfterFunc(g.ctx, closeConn)()
	idle := idleConn{conn}
	return use(
		stream{
			bufio.NewReadWriter(
				bufio.NewReaderSize(idle, 64<<10),
				bufio.NewWriterSize(pacedWriter{g.ctx, g.streamLimiter, idle}, 64<<10),
			),
		},
	)
}

func (g *Group) openStream(to MemberID, request streamRequest, use func(stream) error) error {
	// The context outlives the dial, in case the Network ties the connection to it.
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	dialTimer := time.AfterFunc(streamIdleTimeout/10, cancel)
	conn, err := g.config.Network.OpenStream(ctx, to)
	dialTimer.Stop()
	if err != nil {
		return err
	}
	request.Version = streamVersion
	return g.useStream(conn, func(s stream) error {
		if err := s.writeValue(request); err != nil {
			return err
		}
		return use(s)
	})
}

func (s stream) writeValue(value any) error {
	return errors.Join(binary.Write(s, binary.LittleEndian, value), s.Flush())
}

func (s stream) readValue(value any) error { return binary.Read(s, binary.LittleEndian, value) }

// writeSection sends the output of write in HTTP's chunked encoding. A failed write leaves the
// section without its terminator, so the reader fails too.
func (s stream) writeSection(write func(io.Writer) error) error {
	chunked := httputil.NewChunkedWriter(s)
	buffered := bufio.NewWriterSize(chunked, 64<<10)
	if err := write(buffered); err != nil {
		return err
	}
	return errors.Join(buffered.Flush(), chunked.Close(), s.Flush())
}

// writeFile sends data as one section.
func (s stream) writeFile(data []byte) error {
	return s.writeSection(func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

func (s stream) readSection(read func(io.Reader) error) error {
	chunked := httputil.NewChunkedReader(s.Reader)
	if err := read(chunked); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, chunked)
	return err
}

// ServeStream handles a connection from a peer's Network.OpenStream until it ends, and closes it.
func (g *Group) ServeStream(from MemberID, conn net.Conn) {
	if !g.lock() {
		_ = conn.Close()
		return
	}
	g.goroutines.Add(1)
	defer g.goroutines.Done()
	g.mutex.Unlock()
	err := g.useStream(conn, func(s stream) error {
		var request streamRequest
		switch err := s.readValue(&request); {
		case err != nil:
			return err
		case request.Version == streamVersion && request.Kind == streamTransfer:
			return g.receiveTransfer(conn, s, from, request.Term)
		case request.Version == streamVersion && request.Kind == streamHistory:
			return g.sendHistory(s, request)
		case request.Version == streamVersion && request.Kind == streamPrunedFiles:
			return g.sendPrunedFiles(s, request.LastIndex)
		default:
			return fmt.Errorf("unsupported stream of version %d and kind %d", request.Version, request.Kind)
		}
	})
	if err != nil && g.ctx.Err() == nil {
		g.logger.Warn("replication stream failed", "from", from, "error", err)
	}
}
