//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/experiments/frontend/coalesce"
	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

var (
	responseBody = bytes.Repeat([]byte("x"), 300)
	rawResponse  = fmt.Appendf(
		nil,
		"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		len(responseBody),
		responseBody,
	)
)

var frontEnds = map[string]func(net.Listener, *backend) error{
	"nethttp": serveNetHTTP, "fasthttp": serveFastHTTP, "loop": serveLoop, "epoll": serveEpoll,
}

// backend completes requests after a fixed delay, in batches on one goroutine,
// as the reader of a guard connection does.
type backend struct {
	delay     time.Duration
	coalescer *coalesce.Coalescer
	mutex     sync.Mutex
	waiting   []waiter
	// answered are the exchanges to flush after a batch. Only run uses it.
	answered []httpserver.Exchange
}

type waiter struct {
	deadline time.Time
	complete func()
}

func (b *backend) submit(complete func()) {
	b.coalescer.RecordEvent()
	b.mutex.Lock()
	b.waiting = append(b.waiting, waiter{time.Now().Add(b.delay), complete})
	b.mutex.Unlock()
}

func (b *backend) run() {
	for now := range time.Tick(time.Millisecond) {
		b.mutex.Lock()
		count := 0
		for count < len(b.waiting) && !b.waiting[count].deadline.After(now) {
			count++
		}
		due := b.waiting[:count]
		b.waiting = b.waiting[count:]
		b.mutex.Unlock()
		for _, waiter := range due {
			b.coalescer.RecordEvent()
			waiter.complete()
		}
		for _, exchange := range b.answered {
			exchange.Flush()
		}
		b.answered = b.answered[:0]
	}
}

func serveNetHTTP(listener net.Listener, backend *backend) error {
	server := http.Server{Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		done := make(chan struct{})
		backend.submit(func() { close(done) })
		select {
		case <-done:
			writer.Header().Set("Content-Type", "application/json")
			_, _ = writer.Write(responseBody)
		case <-request.Context().Done():
		}
	})
	return server.Serve(listener)
}

// serveFastHTTP does less than the others: it cannot detect a disconnect.
func serveFastHTTP(listener net.Listener, backend *backend) error {
	return fasthttp.Serve(listener, func(ctx *fasthttp.RequestCtx) {
		done := make(chan struct{})
		backend.submit(func() { close(done) })
		<-done
		ctx.SetContentType("application/json")
		ctx.SetBody(responseBody)
	})
}

type loopHandler struct{ backend *backend }

func (loopHandler) Reserve(int) bool { return true }

func (loopHandler) AllocateBody(byteCount int) []byte { return make([]byte, 0, byteCount) }

func (loopHandler) ScheduleBody(int) httpserver.BodySchedule {
	return httpserver.BodySchedule{IsThrottled: true}
}

func (loopHandler) RefuseRequest(conn httpserver.Exchange, _ error) {
	conn.WriteResponse(http.StatusBadRequest, nil, nil)
	conn.Flush()
}

// bodyFunc is a BodyHandler.
type bodyFunc func()

func (serve bodyFunc) ServeBody() { serve() }

func (h loopHandler) ServeHead(conn httpserver.Exchange) httpserver.BodyHandler {
	return bodyFunc(func() { h.serveRequest(conn) })
}

func (h loopHandler) serveRequest(conn httpserver.Exchange) {
	if _, err := conn.ReadBody(1<<20, h); err != nil {
		h.RefuseRequest(conn, err)
		return
	}
	h.backend.submit(func() {
		conn.WriteResponse(http.StatusOK, []byte("Content-Type: application/json\r\n"), responseBody)
		h.backend.answered = append(h.backend.answered, conn)
	})
}

func serveLoop(listener net.Listener, backend *backend) error {
	loop, err := eventloop.New(*interval)
	if err != nil {
		return err
	}
	go loop.Run(context.Background(), func() time.Duration { return time.Hour })
	server := httpserver.Server{
		Handler:               loopHandler{backend},
		Loop:                  loop,
		Logger:                slog.Default(),
		MaxConnections:        1 << 20,
		ReadTimeout:           time.Minute,
		MaxAccountOutputBytes: 1 << 20,
	}
	server.Serve(listener)
	return nil
}

// serveEpoll is a lower bound for an event loop: it has no TLS or timeouts, and
// assumes that each read holds one request and each write completes.
func serveEpoll(listener net.Listener, backend *backend) error {
	poller, err := unix.EpollCreate1(0)
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(poller, true); err != nil {
		return err
	}
	// The Go runtime waits for the epoll descriptor, so no thread blocks in a system call.
	rawPoller, err := os.NewFile(uintptr(poller), "epoll").SyscallConn()
	if err != nil {
		return err
	}
	go acceptIntoPoller(listener, poller)
	events, buffer := make([]unix.EpollEvent, 256), make([]byte, 8192)
	var source bytes.Reader
	var request fasthttp.Request
	reader := bufio.NewReader(&source)
	return rawPoller.Read(func(uintptr) bool {
		for {
			count, _ := unix.EpollWait(poller, events, 0)
			if count == 0 {
				return false
			}
			for _, event := range events[:max(count, 0)] {
				descriptor := int(event.Fd)
				length, _ := unix.Read(descriptor, buffer)
				source.Reset(buffer[:max(length, 0)])
				reader.Reset(&source)
				if request.Read(reader) != nil {
					_ = unix.Close(descriptor)
					continue
				}
				backend.submit(func() { _, _ = unix.Write(descriptor, rawResponse) })
			}
		}
	})
}

func acceptIntoPoller(listener net.Listener, poller int) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(descriptor uintptr) {
			duplicate, _ := unix.Dup(int(descriptor))
			_ = unix.EpollCtl(
				poller,
				unix.EPOLL_CTL_ADD,
				duplicate,
				&unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(duplicate)},
			)
		})
		_ = conn.Close()
	}
}
