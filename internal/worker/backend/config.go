package backend

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// Config describes an OpenAI-compatible model server.
type Config struct {
	// URL is the server's root; a trailing /v1 is ignored.
	URL string
	// Model, unless empty, replaces the model field of each request.
	Model string
	// APIKey, unless empty, is sent as a bearer token.
	APIKey string
	// SendPriority sends each job's priority (0 to 2, lowest first) instead of 0. It lets a vLLM server
	// with --scheduling-policy priority favour assured requests. It is off because other vLLM
	// configurations may refuse a non-zero priority (journal/worker-hang-detection.md).
	SendPriority bool
	// StreamUnary asks the server for a stream in place of a plain unary response, and rebuilds that response. The worker
	// then sees a slowdown at the first overdue token. It is off because fields that a server puts only in unary responses
	// are lost. Turn it on if contracts send mostly unary requests (journal/slot-shares-and-worker-health.md).
	StreamUnary bool

	// HealthInterval is the time between health checks.
	HealthInterval time.Duration
	// ProbeTimeout bounds a health check and a one-token probe.
	ProbeTimeout time.Duration
	// StallTimeout is how long all jobs may be silent before the server is checked for a hang.
	StallTimeout time.Duration
	// PromptTokenTime extends StallTimeout for each prompt token of a job that has no output yet.
	PromptTokenTime time.Duration
	// SaturatedStallTimeout is the silence after which a worker withdraws its capacity, without
	// failing its jobs, when no slot is free for a probe and the server has no progress counters.
	SaturatedStallTimeout time.Duration
}

// DefaultConfig returns the default timeouts.
func DefaultConfig() Config {
	return Config{HealthInterval: 250 * time.Millisecond, ProbeTimeout: 2 * time.Second, StallTimeout: 2 * time.Second,
		PromptTokenTime: 5 * time.Millisecond, SaturatedStallTimeout: 30 * time.Second}
}

// Validate checks the URL and the timeouts.
func (c *Config) Validate() error {
	parsed, err := url.Parse(c.URL)
	switch {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || strings.ContainsAny(c.URL, "?#"):
		return errors.New("--backend must be an http:// or https:// URL without a query, such as http://127.0.0.1:8000")
	case parsed.User != nil:
		return errors.New("--backend must not contain credentials: use --backend-api-key")
	case strings.ContainsFunc(c.APIKey, func(character rune) bool { return character < ' ' }):
		return errors.New("--backend-api-key contains a control character")
	case min(c.HealthInterval, c.ProbeTimeout, c.StallTimeout, c.SaturatedStallTimeout) <= 0:
		return fmt.Errorf(
			"--health-interval (%s), --probe-timeout (%s), --stall-timeout (%s) and --saturated-stall-timeout (%s) must be positive",
			c.HealthInterval,
			c.ProbeTimeout,
			c.StallTimeout,
			c.SaturatedStallTimeout,
		)
	case c.PromptTokenTime < 0:
		return fmt.Errorf("--prompt-token-time is %s, expected 0 or more", c.PromptTokenTime)
	}
	return nil
}

func (c *Config) getRootURL() string {
	return strings.TrimSuffix(strings.TrimRight(c.URL, "/"), "/v1")
}
