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
	// AdoptsListedModel, without Model, expects the model that the server lists first, unless that is vLLM or SGLang. It
	// is off because any model then passes at the start. The dev cluster sets it (journal/served-model-check.md).
	AdoptsListedModel bool
	// APIKey, unless empty, is sent as a bearer token.
	APIKey string
	// SendPriority sends each job's priority (0 to 2, lowest first) instead of 0. It lets a vLLM server
	// with --scheduling-policy priority favour assured requests. It is off because SGLang orders the
	// values the other way, which no response reveals (journal/worker-hang-detection.md).
	SendPriority bool
	// ExtraFields are request fields to forward besides forwardedFields.
	ExtraFields []string
	// AllowSharedCache serves a server on which one tenant could learn another's prompts. It is off because that breaks
	// their isolation. Set it for Ollama, if the tenants trust each other (journal/cache-isolation.md).
	AllowSharedCache bool
	// MeasureCancelDelay replaces the registration's CancelDelay by a measured one.
	MeasureCancelDelay bool

	// HealthInterval is the time between health checks.
	HealthInterval time.Duration
	// StallTimeout is how long all jobs may be silent before the server is probed.
	StallTimeout time.Duration
	// ProbeTimeout is how long a probe may wait, on a server without progress, before capacity is withdrawn.
	ProbeTimeout time.Duration
	// HangTimeout is how long it may wait before the jobs fail.
	HangTimeout time.Duration
	// LostTimeout is how long one job may be without progress while the server answers later requests, or is withdrawn.
	LostTimeout time.Duration
	// LoadTimeout, or LostTimeout if that is less, replaces HangTimeout while the server may be loading its model. It also
	// bounds the time of a prompt on a server that shows no progress during one.
	LoadTimeout time.Duration
	// PromptTokenTime extends these timeouts for each prompt token of a job that has no output yet.
	PromptTokenTime time.Duration
	// SaturatedStallTimeout is the least silence after which an overdue unary job fails to free a slot for a probe.
	SaturatedStallTimeout time.Duration
}

// NewDefaultConfig returns the defaults. ProbeTimeout covers two forward passes of 1.5 s.
func NewDefaultConfig() Config {
	return Config{
		MeasureCancelDelay:    true,
		HealthInterval:        250 * time.Millisecond,
		StallTimeout:          2 * time.Second,
		ProbeTimeout:          4 * time.Second,
		HangTimeout:           10 * time.Second,
		LostTimeout:           20 * time.Second,
		LoadTimeout:           2 * time.Minute,
		PromptTokenTime:       5 * time.Millisecond,
		SaturatedStallTimeout: time.Minute,
	}
}

// Validate checks the URL and the timeouts.
func (c *Config) Validate() error {
	parsed, err := url.Parse(c.URL)
	switch {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		strings.ContainsAny(c.URL, "?#"):
		return errors.New("--backend must be an http:// or https:// URL without a query, such as http://127.0.0.1:8000")
	case parsed.User != nil:
		return errors.New("--backend must not contain credentials: use --backend-api-key")
	case strings.ContainsFunc(c.APIKey, func(character rune) bool { return character < ' ' }):
		return errors.New("--backend-api-key contains a control character")
	case min(c.HealthInterval, c.StallTimeout, c.ProbeTimeout, c.HangTimeout, c.LostTimeout, c.SaturatedStallTimeout) <= 0:
		return errors.New("--health-interval, --stall-timeout, --probe-timeout, --hang-timeout, --lost-timeout and " +
			"--saturated-stall-timeout must be positive")
	case c.LoadTimeout < 0:
		return fmt.Errorf("--load-timeout is %s, expected 0 or more", c.LoadTimeout)
	case c.PromptTokenTime < 0:
		return fmt.Errorf("--prompt-token-time is %s, expected 0 or more", c.PromptTokenTime)
	}
	return nil
}

func (c *Config) getRootURL() string {
	return strings.TrimSuffix(strings.TrimRight(c.URL, "/"), "/v1")
}
