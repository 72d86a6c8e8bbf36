package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// chainMessage has everything that the next hop needs, so that a gateway keeps no state for a request.
type chainMessage struct {
	// paddingBytes follow the header. requestBytes is the padding of the client's and the worker's request.
	paddingBytes, requestBytes uint32
	// client identifies the client's connection at its gateway.
	client uint32
	shard  uint32
	// executionMicroseconds is 0 until the worker has measured it on its own clock.
	executionMicroseconds uint32
}

// chainHeaderBytes is the encoded size of a chainMessage, and about that of an attempt or a report.
const chainHeaderBytes = 32

func (m chainMessage) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, chainHeaderBytes+m.paddingBytes)...)
	for index, field := range [...]uint32{m.paddingBytes, m.requestBytes, m.client, m.shard, m.executionMicroseconds} {
		binary.LittleEndian.PutUint32(buffer[start+4*index:], field)
	}
	return buffer
}

func readChainMessage(reader *bufio.Reader) (chainMessage, error) {
	header, err := reader.Peek(chainHeaderBytes)
	if err != nil {
		return chainMessage{}, err
	}
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(header[4*index:]) }
	message := chainMessage{getField(0), getField(1), getField(2), getField(3), getField(4)}
	_, err = reader.Discard(chainHeaderBytes + int(message.paddingBytes))
	return message, err
}

// chainLink is a TCP connection whose messages share a write if they are sent while it waits or writes.
type chainLink struct {
	conn net.Conn
	// flushInterval is the least time between two writes.
	flushInterval time.Duration

	mutex      sync.Mutex // protects the fields below
	pending    []byte
	isFlushing bool
}

func (l *chainLink) sendMessage(message chainMessage, paddingBytes uint32) {
	message.paddingBytes = paddingBytes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = message.appendTo(l.pending)
	if !l.isFlushing {
		l.isFlushing = true
		go l.flushMessages()
	}
}

func (l *chainLink) flushMessages() {
	var batch []byte
	for {
		l.mutex.Lock()
		if len(l.pending) == 0 {
			l.pending = batch[:0]
			l.isFlushing = false
			l.mutex.Unlock()
			return
		}
		batch, l.pending = l.pending, batch[:0]
		l.mutex.Unlock()
		_, _ = l.conn.Write(batch) // A client times out on a lost message, which fails the run.
		sleepPrecisely(l.flushInterval)
	}
}

// chainHandler takes a message and the link on which it arrived.
type chainHandler func(*chainLink, chainMessage)

// startChainLink calls handle for each message of conn, until the connection or ctx ends.
func startChainLink(ctx context.Context, conn net.Conn, flushInterval time.Duration, handle chainHandler) *chainLink {
	link := &chainLink{conn: conn, flushInterval: flushInterval}
	closeWhenDone(ctx, conn)
	go func() {
		reader := bufio.NewReader(conn)
		for message, err := readChainMessage(reader); err == nil; message, err = readChainMessage(reader) {
			handle(link, message)
		}
	}()
	return link
}

func closeWhenDone(ctx context.Context, closer io.Closer) {
	context.AfterFunc(ctx, func() { _ = closer.Close() })
}

// serveChainLinks accepts connections until ctx ends, and gives each a handler from newHandler.
func serveChainLinks(ctx context.Context, listener net.Listener, newHandler func() chainHandler) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		startChainLink(ctx, conn, 0, newHandler())
	}
}

// dialUntilConnected retries, because machines start at different times.
func dialUntilConnected(ctx context.Context, address string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn, nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("connect to %s: %w", address, err)
		}
	}
}
