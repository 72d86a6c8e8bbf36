package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/bench/workload"
)

const (
	bytesPerPromptToken = 4
	// maxChainConnections bounds one machine's connections to a gateway. Without it, a slow gateway gets a
	// connection for each delayed request, and runs out of descriptors.
	maxChainConnections = 384
)

// chainSample is one request of a tenant with a contract.
type chainSample struct {
	Phase, Gateway    uint16
	AddedMicroseconds uint32
}

// chainConn carries one request at a time, as with HTTP/1.1.
type chainConn struct {
	net.Conn
	reader *bufio.Reader
}

// chainClient is one machine's open-loop load. It opens another connection whenever none is idle.
// A request beyond maxChainConnections waits, which counts as added latency.
type chainClient struct {
	addresses []string // of the gateways
	timeout   time.Duration
	// semaphores has an element for each open request, by gateway.
	semaphores []chan struct{}

	mutex   sync.Mutex    // protects the fields below
	idle    [][]chainConn // by gateway
	samples []chainSample
}

func newChainClient(
	ctx context.Context,
	addresses []string,
	connectionCount int,
	timeout time.Duration,
) (*chainClient, error) {
	c := &chainClient{addresses: addresses, timeout: timeout, idle: make([][]chainConn, len(addresses))}
	for gateway := range addresses {
		c.semaphores = append(c.semaphores, make(chan struct{}, maxChainConnections))
		for range connectionCount {
			conn, err := c.dialGateway(ctx, gateway)
			if err != nil {
				return nil, err
			}
			c.idle[gateway] = append(c.idle[gateway], conn)
		}
	}
	return c, nil
}

func (c *chainClient) dialGateway(ctx context.Context, gateway int) (chainConn, error) {
	conn, err := dialUntilConnected(ctx, c.addresses[gateway])
	if err != nil {
		return chainConn{}, err
	}
	closeWhenDone(ctx, conn)
	return chainConn{conn, bufio.NewReader(conn)}, nil
}

func (c *chainClient) acquireConn(ctx context.Context, gateway int) (chainConn, error) {
	c.mutex.Lock()
	if idle := c.idle[gateway]; len(idle) > 0 {
		defer c.mutex.Unlock()
		c.idle[gateway] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	c.mutex.Unlock()
	return c.dialGateway(ctx, gateway)
}

// offerLoad sends the schedule's requests from start on. phaseEnds count from start. It stops at the first failure.
func (c *chainClient) offerLoad(
	ctx context.Context,
	schedule *workload.Schedule,
	start time.Time,
	phaseEnds []time.Duration,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	for request, more := schedule.Next(); more && groupContext.Err() == nil; request, more = schedule.Next() {
		offset := time.Duration(request.Offset) * time.Microsecond
		phase, _ := slices.BinarySearch(phaseEnds[:len(phaseEnds)-1], offset+1)
		sleepPrecisely(time.Until(start.Add(offset)))
		group.Go(func() error { return c.sendRequest(ctx, request, phase, start.Add(offset)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (c *chainClient) sendRequest(ctx context.Context, request workload.Request, phase int, scheduled time.Time) error {
	c.semaphores[request.Gateway] <- struct{}{}
	defer func() { <-c.semaphores[request.Gateway] }()
	conn, err := c.acquireConn(ctx, int(request.Gateway))
	if err != nil {
		return err
	}
	size := uint32(chainRequestBytes + bytesPerPromptToken*request.PromptTokens + request.Group.PaddingBytes)
	message := chainMessage{paddingBytes: size, requestBytes: size, shard: uint32(request.Tenant)}
	if err = conn.SetDeadline(scheduled.Add(c.timeout)); err == nil {
		_, err = conn.Write(message.appendTo(nil))
	}
	if err == nil {
		message, err = readChainMessage(conn.reader)
	}
	if err != nil {
		return fmt.Errorf("request to %s: %w", c.addresses[request.Gateway], err)
	}
	added := max(time.Since(scheduled).Microseconds()-int64(message.executionMicroseconds), 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle[request.Gateway] = append(c.idle[request.Gateway], conn)
	if request.Group.FloorRPS > 0 {
		c.samples = append(c.samples, chainSample{uint16(phase), request.Gateway, uint32(added)})
	}
	return nil
}
