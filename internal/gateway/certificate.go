package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// certificate is the tenant-facing key pair, read again from disk as handshakes need it.
type certificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex    sync.Mutex // protects the fields below
	current  *tls.Certificate
	loadedAt time.Time
}

func loadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*certificate, error) {
	c := &certificate{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return c, c.reload()
}

func (c *certificate) reload() error {
	c.loadedAt = time.Now()
	pair, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load --tls-cert %s and --tls-key %s: %w", c.certificateFile, c.keyFile, err)
	}
	c.current = &pair
	return nil
}

func (c *certificate) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadedAt) > certificateReloadInterval {
		if err := c.reload(); err != nil {
			c.logger.Warn("keeping the previous certificate", "error", err)
		}
	}
	return c.current, nil
}
