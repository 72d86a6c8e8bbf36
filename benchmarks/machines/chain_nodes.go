package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The sizes of a typical request without its prompt, and of its response, with their HTTP headers.
	chainRequestBytes, chainResponseBytes = 400, 700
	// replicationInterval gives a follower about as many packets as a real one gets at 60,000 requests/s.
	replicationInterval = 200 * time.Microsecond
	maxConcurrentDials  = 16
	// chainSubsetLength is about the count of workers that the scheduler gives an ordinary one of 64 gateways.
	chainSubsetLength = 128
	// replicationShard marks a message from a leader to a follower.
	replicationShard = ^uint32(0)
)

// dialChainLinks connects to each address, and gives the link a handler from newHandler.
func dialChainLinks(
	ctx context.Context, addresses []string, flushInterval time.Duration, newHandler func() chainHandler,
) ([]*chainLink, error) {
	links := make([]*chainLink, len(addresses))
	var group errgroup.Group
	group.SetLimit(maxConcurrentDials)
	for index, address := range addresses {
		handle := newHandler()
		group.Go(func() error {
			conn, err := dialUntilConnected(ctx, address)
			if err == nil {
				links[index] = startChainLink(ctx, conn, flushInterval, handle)
			}
			return err
		})
	}
	return links, group.Wait()
}

// startChainWorker answers each request after serviceTime, with no limit on slots.
func startChainWorker(ctx context.Context, listener net.Listener, serviceTime time.Duration) {
	handleDispatch := func(gateway *chainLink, message chainMessage) {
		start := time.Now()
		time.AfterFunc(serviceTime, func() {
			message.executionMicroseconds = uint32(max(time.Since(start).Microseconds(), 1))
			gateway.sendMessage(message, chainResponseBytes)
		})
	}
	go serveChainLinks(ctx, listener, func() chainHandler { return handleDispatch })
}

// chainGuard returns each gateway's message once any follower has returned its copy, which makes a majority of three.
type chainGuard struct {
	followers []*chainLink

	mutex sync.Mutex // protects the fields below, and orders the messages to the followers
	// uncommitted follows the first committedCount messages.
	uncommitted    []pendingReply
	committedCount int
}

type pendingReply struct {
	gateway *chainLink
	message chainMessage
}

func startChainGuard(ctx context.Context, listener net.Listener, followerAddresses []string) (err error) {
	g := new(chainGuard)
	if g.followers, err = dialChainLinks(ctx, followerAddresses, replicationInterval, g.newFollowerHandler); err != nil {
		return err
	}
	go serveChainLinks(ctx, listener, func() chainHandler { return g.handleMessage })
	return nil
}

func (g *chainGuard) handleMessage(sender *chainLink, message chainMessage) {
	if message.shard == replicationShard || len(g.followers) == 0 {
		sender.sendMessage(message, 0)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.uncommitted = append(g.uncommitted, pendingReply{sender, message})
	for _, follower := range g.followers {
		follower.sendMessage(chainMessage{shard: replicationShard}, 0)
	}
}

func (g *chainGuard) newFollowerHandler() chainHandler {
	acknowledgedCount := 0
	return func(*chainLink, chainMessage) {
		acknowledgedCount++
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if acknowledgedCount > g.committedCount {
			g.committedCount++
			g.uncommitted[0].gateway.sendMessage(g.uncommitted[0].message, 0)
			g.uncommitted = g.uncommitted[1:]
		}
	}
}

// chainGateway passes each request to its leader, to a random worker, to its leader again, and back to the client.
type chainGateway struct {
	leaders, workers []*chainLink // leaders is indexed by shard
	clients          sync.Map     // from chainMessage.client to *chainLink
	clientCount      atomic.Uint32
}

func startChainGateway(
	ctx context.Context, listener net.Listener, leaderAddresses, workerAddresses []string, flushInterval time.Duration,
) (err error) {
	g := new(chainGateway)
	g.leaders, err = dialChainLinks(ctx, leaderAddresses, flushInterval, func() chainHandler { return g.handleCommit })
	if err != nil {
		return err
	}
	// Each gateway has a random subset of the workers.
	workerAddresses = slices.Clone(workerAddresses)
	rand.Shuffle(len(workerAddresses), func(a, b int) {
		workerAddresses[a], workerAddresses[b] = workerAddresses[b], workerAddresses[a]
	})
	if g.workers, err = dialChainLinks(
		ctx,
		workerAddresses[:min(len(workerAddresses), chainSubsetLength)],
		0,
		func() chainHandler { return g.forwardToLeader },
	); err != nil {
		return err
	}
	go serveChainLinks(ctx, listener, g.newClientHandler)
	return nil
}

func (g *chainGateway) newClientHandler() chainHandler {
	client := g.clientCount.Add(1)
	var registration sync.Once
	return func(link *chainLink, message chainMessage) {
		registration.Do(func() { g.clients.Store(client, link) })
		message.client = client
		g.forwardToLeader(link, message)
	}
}

func (g *chainGateway) forwardToLeader(_ *chainLink, message chainMessage) {
	g.leaders[int(message.shard)%len(g.leaders)].sendMessage(message, 0)
}

func (g *chainGateway) handleCommit(_ *chainLink, message chainMessage) {
	if message.executionMicroseconds == 0 {
		g.workers[rand.N(len(g.workers))].sendMessage(message, message.requestBytes)
	} else if client, isKnown := g.clients.Load(message.client); isKnown {
		client.(*chainLink).sendMessage(message, chainResponseBytes)
	}
}
