package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const certificateReloadInterval = time.Second

// certificate is the tenant-facing key pair. No handshake reads its files, which would prolong its turn.
type certificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
	// certificatePEM and keyPEM are the source of current. They belong to the caller of reload.
	certificatePEM, keyPEM []byte
}

func loadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*certificate, error) {
	c := &certificate{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return c, c.reload()
}

func (c *certificate) reload() error {
	certificatePEM, certificateErr := os.ReadFile(c.certificateFile)
	keyPEM, keyErr := os.ReadFile(c.keyFile)
	var pair tls.Certificate
	err := errors.Join(certificateErr, keyErr)
	if err == nil {
		if c.current.Load() != nil && bytes.Equal(certificatePEM, c.certificatePEM) && bytes.Equal(keyPEM, c.keyPEM) {
			return nil
		}
		pair, err = tls.X509KeyPair(certificatePEM, keyPEM)
	}
	if err != nil {
		return fmt.Errorf("load --tls-cert %s and --tls-key %s: %w", c.certificateFile, c.keyFile, err)
	}
	c.certificatePEM, c.keyPEM = certificatePEM, keyPEM
	c.current.Store(&pair)
	return nil
}

// watchFiles reloads the key pair in each certificateReloadInterval, until ctx ends.
func (c *certificate) watchFiles(ctx context.Context) {
	for ticks := time.Tick(certificateReloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if err := c.reload(); err != nil {
			c.logger.Warn("keeping the previous certificate", "error", err)
		}
	}
}

func (c *certificate) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}
