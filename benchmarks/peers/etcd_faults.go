package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// etcdFault is injected into the leader. The function that inject returns reverts it.
type etcdFault struct {
	name   string
	inject func(c *etcdCluster, leader int) (revert func() error, err error)
}

var etcdFaults = []etcdFault{
	{"kill", func(c *etcdCluster, leader int) (func() error, error) {
		c.members[leader].kill()
		return func() error { return c.startMember(leader) }, nil
	}},
	{"pause", func(c *etcdCluster, leader int) (func() error, error) {
		process := c.members[leader].Process
		return func() error { return process.Signal(syscall.SIGCONT) }, process.Signal(syscall.SIGSTOP)
	}},
	{"partition", func(c *etcdCluster, leader int) (func() error, error) {
		c.isolatedID.Store(c.memberIDs[leader].Load())
		return func() error { c.isolatedID.Store(0); return nil }, nil
	}},
	{"disk-stall", func(c *etcdCluster, leader int) (func() error, error) {
		tracer, err := startServer(
			filepath.Join(c.options.directory, "strace"),
			"strace",
			"-f",
			"-p",
			fmt.Sprint(c.members[leader].Process.Pid),
			"-e",
			"trace=fdatasync,fsync",
			"-e",
			"inject=fdatasync,fsync:delay_enter=60s",
		)
		return func() error { tracer.kill(); return nil }, err
	}},
}

// servePeerProxy forwards other members' connections to member index, until listener is closed.
func (c *etcdCluster) servePeerProxy(ctx context.Context, listener net.Listener, index int) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go c.forwardPeerConnection(ctx, client, index)
	}
}

// forwardPeerConnection holds back data while either end is isolated, as the product's injected partition does.
func (c *etcdCluster) forwardPeerConnection(ctx context.Context, client net.Conn, index int) {
	defer func() { _ = client.Close() }()
	var head bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(client, &head)))
	if err != nil {
		return
	}
	from, _ := strconv.ParseUint(request.Header.Get("X-Server-From"), 16, 64) // Only Raft messages have it.
	member, err := net.Dial("tcp", "127.0.0.1:"+c.ports[2*etcdMemberCount+index])
	if err != nil {
		return
	}
	forward := func(to net.Conn, source io.Reader) {
		defer func() { _ = to.Close() }()
		buffer := make([]byte, 32<<10)
		for err := error(nil); err == nil; {
			var count int
			if count, err = source.Read(buffer); count == 0 {
				continue
			}
			for c.isIsolated(from, c.memberIDs[index].Load()) && ctx.Err() == nil {
				time.Sleep(2 * time.Millisecond)
			}
			_, err = to.Write(buffer[:count])
		}
	}
	go forward(member, io.MultiReader(&head, client))
	forward(client, member)
}

func (c *etcdCluster) isIsolated(from, to uint64) bool {
	isolated := c.isolatedID.Load()
	return isolated != 0 && (isolated == from || isolated == to)
}
