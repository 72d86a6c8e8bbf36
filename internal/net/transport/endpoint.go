package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	dialTimeout = 5 * time.Second
	// AcceptTimeout limits an accepted connection's handshake. In an overload, a short one would waste them all.
	AcceptTimeout   = 30 * time.Second
	readBufferBytes = 4096
	// warningBurst is the count of failed handshakes that are all logged. A refused peer redials 5 times a second.
	warningBurst = 20
)

// Endpoint is one process's identity on the transport.
type Endpoint struct {
	Credentials *pki.Credentials
	Incarnation protocol.Incarnation
	Logger      *slog.Logger
	// Lineage, unless nil, refuses the peers of another cluster or epoch.
	Lineage *LineageTracker
	// Versions may be nil.
	Versions        *VersionTracker
	defaultVersions VersionTracker
	// Loop, unless nil, polls the connections instead of the runtime, which Conn.Serve requires.
	Loop *eventloop.Loop
}

// NewIncarnation draws a random, non-zero incarnation.
func NewIncarnation() protocol.Incarnation { return protocol.Incarnation(rand.Uint64() | 1) }

// Dial opens a framed connection to a node with the given role. ctx bounds only the dial.
func (e *Endpoint) Dial(ctx context.Context, address string, role pki.Role) (*Conn, error) {
	return e.DialWithOptions(ctx, address, role, nil)
}

// DialWithOptions is Dial, but with non-nil options it waits for a busy peer as long as that waits for it.
func (e *Endpoint) DialWithOptions(
	ctx context.Context, address string, role pki.Role, options *DialOptions,
) (*Conn, error) {
	conn, err := e.dial(ctx, address, role, 0, options)
	if err == nil {
		conn.startFraming()
	}
	return conn, err
}

// DialStream opens a blocking byte stream, with a non-zero label for the acceptor.
func (e *Endpoint) DialStream(ctx context.Context, address string, role pki.Role, label uint32) (net.Conn, error) {
	conn, err := e.dial(ctx, address, role, label, nil)
	if err != nil {
		return nil, err
	}
	return conn.tls, nil
}

func (e *Endpoint) dial(
	ctx context.Context, address string, role pki.Role, label uint32, options *DialOptions,
) (*Conn, error) {
	timeout, connect := AcceptTimeout, options.connect
	if options == nil {
		timeout, connect = dialTimeout, func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	raw, err := connect(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, _, err := e.handshake(ctx, raw, true, e.Credentials.GetClientConfig(role), label)
	if err == nil {
		e.watchExpiry(conn)
	}
	return conn, err
}

// Server accepts connections from nodes with the given roles.
type Server struct {
	Roles []pki.Role
	// HandleConn serves one framed connection, which is closed when it returns.
	HandleConn func(*Conn)
	// Loops, if set, moves the framed connections of some roles to an event loop after their handshake.
	Loops map[pki.Role]*eventloop.Loop
	// HandleStream, if set, serves one DialStream connection in the same way.
	HandleStream func(peer pki.Identity, label uint32, stream net.Conn)
}

// Serve accepts until ctx ends, then closes the listener and every accepted
// connection and waits for the handlers.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener, server Server) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	warnings := &rate.Sometimes{First: warningBurst, Interval: time.Second}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			e.Logger.Warn("accept failed", "error", err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		handlers.Go(func() {
			if err := e.serveConn(ctx, raw, server); err != nil && !errors.Is(err, ErrDialCancelled) {
				warnings.Do(func() { e.Logger.Warn("handshake failed", "peer", raw.RemoteAddr().String(), "error", err) })
			}
		})
	}
}

// serveConn returns an error only if the handshake fails.
func (e *Endpoint) serveConn(ctx context.Context, raw net.Conn, server Server) error {
	handshakeContext, cancel := context.WithTimeout(ctx, AcceptTimeout)
	if err := returnGreeting(handshakeContext, raw); err != nil {
		cancel()
		_ = raw.Close()
		return err
	}
	_, epochEnd := e.Lineage.getLineage() // It precedes the hello, so it ends no later than the epoch sent there.
	conn, label, err := e.handshake(handshakeContext, raw, false, e.Credentials.ServerConfig(server.Roles...), 0)
	cancel()
	if err == nil && label == 0 && server.Loops[conn.Peer.Role] != nil {
		err = conn.socket.moveToLoop(server.Loops[conn.Peer.Role])
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	e.watchExpiry(conn)
	defer context.AfterFunc(ctx, conn.Close)()
	if label == 0 {
		if conn.Peer.Role != pki.RoleGuard {
			conn.epochEnd = epochEnd
			defer context.AfterFunc(epochEnd, conn.Close)()
		}
		conn.startFraming()
		server.HandleConn(conn)
	} else if server.HandleStream != nil {
		server.HandleStream(conn.Peer, label, conn.tls)
	}
	return nil
}

// handshake runs TLS, then exchanges hellos. It returns the peer's stream label.
func (e *Endpoint) handshake(ctx context.Context, raw net.Conn, isOutbound bool,
	config *tls.Config, label uint32) (*Conn, uint32, error) {
	if e.Loop != nil {
		adopted, err := e.Loop.Adopt(raw)
		if err != nil {
			return nil, 0, err
		}
		raw = adopted
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	socket, err := newSocket(raw)
	wrap := tls.Server
	if isOutbound {
		wrap = tls.Client
	}
	// A certificate that replaces this one during the handshake is presented again later, which is harmless.
	conn := &Conn{socket: socket, tls: wrap(socket, config), initialExpiry: e.Credentials.GetExpiry()}
	if err == nil {
		err = e.runTLSHandshake(conn.tls, raw, isOutbound)
	}
	if err == nil {
		conn.Peer = pki.GetPeerIdentity(conn.tls.ConnectionState())
		socket.peerName = conn.Peer.Name
		socket.waitWhilePartitioned()
		label, err = e.exchangeHellos(conn, label, isOutbound)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, 0, err
	}
	return conn, label, nil
}

// runTLSHandshake computes in the turns of the loop, if there is one, so that many handshakes delay no open connection.
func (e *Endpoint) runTLSHandshake(secure *tls.Conn, raw net.Conn, isOutbound bool) error {
	polled, isPolled := raw.(*eventloop.Socket)
	if !isPolled {
		return secure.Handshake()
	}
	task := e.Loop.NewTask(eventloop.PriorityPeer, isOutbound)
	if isOutbound { // The client generates its keys before its first read.
		task.BeginTurn()
	}
	return polled.RunHandshake(task, secure.Handshake)
}

func (c *Conn) startFraming() {
	c.socket.buffering = true
	c.reader = bufio.NewReaderSize(c.tls, readBufferBytes)
	watcher := c.socket.expiry.Load()
	watcher.enableRenewals()
	watcher.sendRevocations()
	watcher.applyClusterVersion()
}
