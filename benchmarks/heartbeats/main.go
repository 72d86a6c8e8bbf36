// Command heartbeats emulates worker processes that only renew their leases, each on connections of its own.
// It chooses guards as a real worker does, and prints each second's counts.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

var (
	origin                                            = time.Now()
	answerCount, handshakeCount, openCount, lostCount atomic.Int64
)

// process is one emulated worker process.
type process struct {
	heartbeats protocol.Heartbeats
	endpoint   *transport.Endpoint

	mutex    sync.Mutex // protects the fields below
	host     *core.Host
	selector *guardlink.Selector[*transport.Conn]
	guards   *guardlink.Directory
	timer    *time.Timer
}

// update calls change, and then does what the selector asks for.
func (p *process) update(change func(now time.Duration)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Since(origin)
	change(now)
	for _, index := range p.selector.BeginDials(now) {
		go p.serveGuard(index, p.guards.Addresses[index])
	}
	if p.selector.IsResendDue(now) || p.host.IsHeartbeatDue() {
		p.sendHeartbeats(p.selector.BeginHeartbeats(now))
	}
	if at, isScheduled := p.selector.GetNextDeadline(); isScheduled {
		p.timer.Reset(at - now)
	} else {
		p.timer.Stop()
	}
}

func readClock() protocol.Time { return protocol.Time(time.Now().UnixMicro()) }

func (p *process) sendHeartbeats(conns []*transport.Conn, shouldPing bool) {
	heartbeats := &p.heartbeats
	heartbeats.Process, heartbeats.SentAt = p.endpoint.Incarnation, p.host.EstimateLeaseClock(readClock())
	heartbeats.Workers = p.host.BuildHeartbeats(heartbeats.Workers[:0])
	guardlink.UpdatePadding(heartbeats, shouldPing)
	for _, conn := range conns {
		if conn.Enqueue(protocol.FrameHeartbeats, heartbeats); shouldPing {
			conn.Enqueue(protocol.FramePing, &protocol.Ping{})
		}
		conn.Flush()
	}
}

func (p *process) serveGuard(index int, address string) {
	askSelector := func(handle func(now time.Duration, index int) bool) (result bool) {
		p.update(func(now time.Duration) { result = handle(now, index) })
		return result
	}
	conn, err := p.endpoint.DialWithOptions(context.Background(), address, pki.RoleGuard, &transport.DialOptions{
		AcknowledgementTimeout: guardlink.AcknowledgementTimeout,
		HandleAccept:           func() bool { return askSelector(p.selector.HandleAccept) },
		HandleGreeting:         func() bool { return askSelector(p.selector.HandleGreeting) },
	})
	if err != nil {
		p.update(func(time.Duration) { p.selector.HandleDialFailure(index) })
		return
	}
	handshakeCount.Add(1)
	openCount.Add(1)
	defer openCount.Add(-1)
	defer conn.Close()
	p.update(func(now time.Duration) {
		if p.selector.HandleConnect(now, index, conn) {
			p.sendHeartbeats([]*transport.Conn{conn}, true)
		}
	})
	for frame, payload, err := conn.Read(); err == nil; frame, payload, err = conn.Read() {
		p.update(func(now time.Duration) { p.handleFrame(now, index, conn, frame, payload) })
	}
	p.update(func(now time.Duration) { p.selector.HandleClose(now, index, conn) })
}

func (p *process) handleFrame(now time.Duration, index int, conn *transport.Conn, frame protocol.Frame, data []byte) {
	var leases protocol.Leases
	var list protocol.GuardList
	var pong protocol.Pong
	switch {
	case frame == protocol.FramePong && codec.Decode(data, &pong) == nil:
		p.selector.HandlePong(now, index, conn, pong.ShouldWorkerStay)
	case frame == protocol.FrameLeases && codec.Decode(data, &leases) == nil:
		lostBefore := p.host.Counters.LostRegistrations
		p.host.ObserveLeaseClock(readClock(), leases.Elapsed)
		p.host.HandleLeases(readClock(), leases.Workers)
		_, abandoned := p.selector.HandleAnswer(index, conn)
		for _, other := range abandoned {
			other.Send(protocol.FramePing, &protocol.Ping{IsAnsweredElsewhere: true})
		}
		answerCount.Add(1)
		lostCount.Add(int64(p.host.Counters.LostRegistrations - lostBefore))
	case frame == protocol.FrameGuardList && codec.Decode(data, &list) == nil:
		p.selector.SetGuards(now, p.guards.IndexGuards(&list))
	}
}

func runProcess(name string, guards []string, credentials *pki.Credentials) {
	p := &process{host: core.NewHost(core.NewDefaultLimits(), transport.NewIncarnation)}
	p.endpoint = &transport.Endpoint{Credentials: credentials, Incarnation: transport.NewIncarnation(),
		Logger: slog.New(slog.DiscardHandler)}
	p.selector = guardlink.NewSelector(time.Since(origin), (*transport.Conn).Close)
	p.guards = guardlink.NewDirectory(guards, uint64(p.endpoint.Incarnation))
	p.selector.SetGuards(time.Since(origin), p.guards.IndexGuards(new(protocol.GuardList)))
	// No connection reaches port 0, so the model must get no request.
	registration := protocol.Registration{
		Name:        name,
		Model:       "heartbeats",
		Address:     "127.0.0.1:0",
		Slots:       8,
		CapacityRPS: 100,
	}
	p.host.SetAvailable(readClock(), p.host.AddWorker(registration, nil), true)
	p.timer = time.AfterFunc(time.Hour, func() { p.update(func(time.Duration) {}) })
	for range time.Tick(protocol.HeartbeatInterval) {
		p.update(func(now time.Duration) { p.sendHeartbeats(p.selector.BeginHeartbeats(now)) })
	}
}

func issueCredentials(authorityDirectory, name string) (*pki.Credentials, error) {
	authority, err := pki.LoadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(filepath.Dir(authorityDirectory), name)
	if err := authority.Issue(directory, pki.Identity{Role: pki.RoleWorker, Name: name}, pki.DefaultValidity); err != nil {
		return nil, err
	}
	return pki.Load(directory)
}

func main() {
	clusterPath := flag.String("cluster", "", "cluster.json of floorguard dev")
	processCount := flag.Int("workers", 1000, "count of emulated worker processes")
	rampTime := flag.Duration("ramp", 10*time.Second, "time over which they start")
	flag.Parse()
	file, err := clusterfile.Read(*clusterPath)
	if err != nil {
		log.Fatal(err)
	}
	name := fmt.Sprint("heartbeats-", os.Getpid())
	credentials, err := issueCredentials(filepath.Dir(file.CAFile), name)
	if err != nil {
		log.Fatal(err)
	}
	var guards []string
	for _, guard := range file.ListNodes(pki.RoleGuard) {
		guards = append(guards, guard.Address)
	}
	for index := range *processCount {
		time.AfterFunc(rand.N(*rampTime+1), func() { runProcess(fmt.Sprint(name, "-", index), guards, credentials) })
	}
	for now := range time.Tick(time.Second) {
		fmt.Printf("%d answers %d handshakes %d open %d lost %d\n",
			now.Unix(), answerCount.Swap(0), handshakeCount.Swap(0), openCount.Load(), lostCount.Swap(0))
	}
}
