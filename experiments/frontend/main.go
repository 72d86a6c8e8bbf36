//go:build linux

// Command frontend compares HTTP front ends for the gateway by CPU time per
// request, with many connections that wait for a slow backend. It starts each
// server as a child process on loopback. journal/front-end.md has the results.
package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/experiments/frontend/coalesce"
)

var (
	serve       = flag.String("serve", "", "run this front end on descriptor 3 (used by the parent process)")
	names       = flag.String("front-ends", "nethttp,fasthttp,loop,epoll", "front ends to measure")
	connections = flag.Int("connections", 8000, "closed-loop clients")
	streams     = flag.Int("streams", 0, "clients on each HTTP/2 connection, for nethttp and loop (default: HTTP/1.1)")
	delay       = flag.Duration("delay", 100*time.Millisecond, "backend delay")
	duration    = flag.Duration("duration", 3*time.Second, "measured time, after a warm-up of the same length")
	maxProcs    = flag.Int("gomaxprocs", 4, "GOMAXPROCS of the server")
	interval    = flag.Duration("coalesce", 0, "wake-up coalescing interval of the server")
)

func main() {
	flag.Parse()
	if *serve != "" {
		listener, err := net.FileListener(os.NewFile(3, "listener"))
		if err != nil {
			log.Fatal(err)
		}
		backend := &backend{delay: *delay, coalescer: coalesce.New(*interval)}
		go backend.coalescer.Run(context.Background())
		go backend.run()
		log.Fatal(frontEnds[*serve](listener, backend))
	}
	for name := range strings.SplitSeq(*names, ",") {
		if err := measureFrontEnd(name); err != nil {
			log.Fatal(err)
		}
	}
}

func measureFrontEnd(name string) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	file, err := listener.File()
	if err != nil {
		return err
	}
	server := exec.Command(os.Args[0], "-serve", name, "-delay", delay.String(), "-coalesce", interval.String())
	server.ExtraFiles, server.Stderr = []*os.File{file}, os.Stderr
	server.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *maxProcs))
	if err := server.Start(); err != nil {
		return err
	}
	defer func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		_ = file.Close()
	}()
	process, err := procfs.NewProc(server.Process.Pid)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var clients errgroup.Group
	var completed atomic.Int64
	var transport *http.Transport
	for index := range *connections {
		if *streams > 0 && index%*streams == 0 {
			transport = &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
			transport.Protocols.SetUnencryptedHTTP2(true)
		}
		transport := transport
		clients.Go(func() error {
			time.Sleep(*duration / 2 * time.Duration(index) / time.Duration(*connections))
			if transport != nil {
				return sendStreams(ctx, transport, listener.Addr().String(), &completed)
			}
			return sendRequests(ctx, listener.Addr().String(), &completed)
		})
	}
	time.Sleep(*duration)
	before, beforeErr := process.Stat()
	completed.Store(0)
	time.Sleep(*duration)
	after, afterErr := process.Stat()
	count := float64(completed.Load())
	cancel()
	for _, err := range []error{beforeErr, afterErr, clients.Wait()} {
		if err != nil {
			return err
		}
	}
	fmt.Printf("%-9s %7.0f requests/s %6.1f CPU µs/request %5d MiB RSS\n", name,
		count/duration.Seconds(), (after.CPUTime()-before.CPUTime())*1e6/count, after.ResidentMemory()>>20)
	return nil
}

func sendStreams(ctx context.Context, transport *http.Transport, address string, completed *atomic.Int64) error {
	client := http.Client{Transport: transport}
	for ctx.Err() == nil {
		response, err := client.Post(
			"http://"+address+"/v1/chat/completions",
			"application/json",
			bytes.NewReader(responseBody),
		)
		if err != nil {
			return err
		}
		byteCount, err := io.Copy(io.Discard, response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK || byteCount != int64(len(responseBody)) {
			return fmt.Errorf("unexpected response: status %d with %d bytes", response.StatusCode, byteCount)
		}
		completed.Add(1)
	}
	return nil
}

func sendRequests(ctx context.Context, address string, completed *atomic.Int64) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	request := fmt.Appendf(nil, "POST /v1/chat/completions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer key\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(responseBody), responseBody)
	reader := bufio.NewReaderSize(conn, 1024)
	var response fasthttp.Response
	for ctx.Err() == nil {
		if _, err := conn.Write(request); err != nil {
			return err
		}
		if err := response.Read(reader); err != nil {
			return err
		}
		if response.StatusCode() != fasthttp.StatusOK || len(response.Body()) != len(responseBody) {
			return fmt.Errorf("unexpected response: %s", &response)
		}
		completed.Add(1)
	}
	return nil
}
