package generator

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"iter"
	"net"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// newTLSConfig returns a configuration that trusts the system's authorities and Config.AuthorityPEM.
func newTLSConfig(config *Config) (*tls.Config, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	roots.AppendCertsFromPEM(config.AuthorityPEM)
	protocol := "http/1.1"
	if config.Scenario.Client.Protocol == scenario.ProtocolHTTP2 {
		protocol = "h2"
	}
	return &tls.Config{RootCAs: roots, NextProtos: []string{protocol}, MinVersion: tls.VersionTLS12}, nil
}

// tlsClient is a *tls.Conn or a *nullKeyClient.
type tlsClient interface {
	io.ReadWriter
	Handshake() error
}

// tlsLayer runs a TLS client between two buffers, for which it is the net.Conn.
type tlsLayer struct {
	net.Conn // nil: crypto/tls calls only Read and Write
	client   tlsClient
	// input and output are ciphertext.
	input, output []byte
	// A handshake cannot resume after eventloop.ErrWouldBlock, so it is a coroutine that yields when input is empty.
	// yield is nil once it has ended.
	yield           func(struct{}) bool
	resumeHandshake func() (struct{}, bool)
	stopHandshake   func()
	isEstablished   bool
}

// startTLS returns a layer whose output is the ClientHello.
func startTLS(p *pool) *tlsLayer {
	layer := new(tlsLayer)
	if p.usesNullKeys {
		layer.client = &nullKeyClient{layer: layer, protocol: p.tlsConfig.NextProtos[0]}
	} else {
		layer.client = tls.Client(layer, p.tlsConfig)
	}
	layer.resumeHandshake, layer.stopHandshake = iter.Pull(func(yield func(struct{}) bool) {
		layer.yield = yield
		layer.isEstablished = layer.client.Handshake() == nil // The client's next Read returns the error.
		layer.yield = nil
	})
	layer.resumeHandshake()
	return layer
}

// waitForInput reports false unless a handshake is running.
func (l *tlsLayer) waitForInput() bool { return l.yield != nil && l.yield(struct{}{}) }

func (l *tlsLayer) Read(buffer []byte) (int, error) {
	for len(l.input) == 0 {
		if !l.waitForInput() {
			return 0, eventloop.ErrWouldBlock
		}
	}
	count := copy(buffer, l.input)
	l.input = l.input[count:]
	return count, nil
}

func (l *tlsLayer) Write(data []byte) (int, error) {
	l.output = append(l.output, data...)
	return len(data), nil
}

// encryptOutput returns the part of plaintext that must wait for the handshake.
func (l *tlsLayer) encryptOutput(plaintext []byte) (unsent []byte) {
	if !l.isEstablished || len(plaintext) == 0 {
		return plaintext
	}
	_, _ = l.client.Write(plaintext) // It fails only after a Read has.
	return nil
}

// readRecords passes the plaintext of received bytes to handleInput.
func (g *generator) readRecords(c *connection, ciphertext []byte) {
	layer := c.tls
	layer.input = ciphertext
	if !layer.isEstablished {
		if _, isWaiting := layer.resumeHandshake(); isWaiting {
			g.flushConnection(c)
			return
		}
	}
	for g.isOpen(c) {
		count, err := layer.client.Read(g.plaintext[:])
		if count > 0 {
			g.handleInput(c, g.plaintext[:count])
		}
		if err == nil || !g.isOpen(c) {
			continue
		}
		var verification *tls.CertificateVerificationError
		if errors.As(err, &verification) {
			g.fatalErr = err
		}
		if err != eventloop.ErrWouldBlock {
			g.closeConnection(c, history.FailureReset)
		} else if c.hasUnsentOutput() {
			g.flushConnection(c)
		}
		return
	}
}
