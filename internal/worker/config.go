package worker

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/guardcache"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/backend"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	// maxHostedWorkers keeps one Heartbeats message, with registrations, to a few megabytes.
	maxHostedWorkers = 10_000
)

// Config configures a worker process. Start from NewDefaultConfig.
type Config struct {
	// Registration is declared for each hosted worker. An empty Address means the listener's.
	protocol.Registration
	// Count, unless 0, hosts that many workers, named Name-1 to Name-Count.
	Count  int
	Listen string
	Guards []string
	// DiscoveredGuards is transport.NewEpochError.DiscoveredGuards of the previous run, and those of GuardCache.
	DiscoveredGuards []string
	GuardCache       *guardcache.Cache // optional
	// Handover is the error of the previous run, if any.
	Handover *Handover
	// ResumesShutdown is set if a new epoch interrupted a shutdown that waits for clients. Run then accepts no job, and
	// returns once the results are fetched or expired, even if a restore has lost the drain.
	ResumesShutdown bool
	Limits          core.Limits
	// Backend is used if its URL is set; otherwise Simulator.
	Backend   backend.Config
	Simulator simulator.Config
	// ExecutionLog, unless empty, is the file that receives the execution record, which the checker needs.
	// It is off because the file grows with every request; set it for a checked run (journal/switches.md).
	ExecutionLog string
	// DataDirectory is the result store, unless the cluster has a shared one. Without either, results are only in
	// memory, and a shutdown waits for their clients.
	DataDirectory string
	// UsesDefaultDataDirectory replaces it with one in the machine's state directory. That may not outlast a container, so
	// a shutdown waits for the clients of its results.
	UsesDefaultDataDirectory bool
	// ImportedResults, unless empty, is a file in which release 0.3.0 saved results of this cluster.
	ImportedResults string
	// DrainTimeout, unless 0, is how long a shutdown waits until the floors no longer need the workers. They then stop
	// as drained ones do. It is 0 by default because a full stop would wait for it; set it where a program stops
	// workers (journal/fleets.md).
	DrainTimeout time.Duration
	// ShutdownTimeout bounds how long a graceful shutdown waits for open jobs, and for readers that lose no result.
	ShutdownTimeout time.Duration
	// CoalesceInterval is the time between the event loop's rounds under load; 0 disables pacing.
	CoalesceInterval time.Duration

	Credentials          *pki.Credentials
	Versions             *transport.VersionTracker // optional
	Logger               *slog.Logger
	Ops                  *ops.Server
	EnableFaultInjection bool
}

// NewDefaultConfig returns the defaults of the fields that have one.
func NewDefaultConfig() Config {
	return Config{
		Listen:           "127.0.0.1:0",
		Limits:           core.NewDefaultLimits(),
		Backend:          backend.NewDefaultConfig(),
		Simulator:        simulator.NewDefaultConfig(),
		ShutdownTimeout:  10 * time.Minute,
		CoalesceInterval: eventloop.DefaultMaxInterval,
	}
}

func (c *Config) listWorkerNames() []string {
	if c.Count == 0 {
		return []string{c.Name}
	}
	names := make([]string, c.Count)
	for index := range names {
		names[index] = fmt.Sprintf("%s-%d", c.Name, index+1)
	}
	return names
}

func (c *Config) validate() error {
	if c.Count < 0 || c.Count > maxHostedWorkers {
		return fmt.Errorf("--count is %d, expected at most %d and not negative", c.Count, maxHostedWorkers)
	}
	names := c.listWorkerNames()
	switch longest := names[len(names)-1]; {
	case c.Name == "" || len(longest) > protocol.MaxNameBytes:
		return fmt.Errorf("worker name %q must have 1 to %d bytes", longest, protocol.MaxNameBytes)
	case c.Model == "" || len(c.Model) > protocol.MaxNameBytes:
		return fmt.Errorf("--model is required and must have at most %d bytes", protocol.MaxNameBytes)
	case len(c.Zone) > protocol.MaxNameBytes || !utf8.ValidString(c.Zone):
		return fmt.Errorf("--zone must be UTF-8 of at most %d bytes", protocol.MaxNameBytes)
	case c.Slots < 1 || c.Slots > protocol.MaxWorkerSlots:
		return fmt.Errorf("--slots is %d, expected 1 to %d", c.Slots, protocol.MaxWorkerSlots)
	case c.CapacityRPS < 1 || c.CapacityRPS > protocol.MaxWorkerCapacityRPS:
		return fmt.Errorf("--capacity-rps is %d, expected 1 to %d", c.CapacityRPS, protocol.MaxWorkerCapacityRPS)
	case len(c.Guards) == 0:
		return errors.New("--guards is required: give the addresses of the guards as HOST:PORT,HOST:PORT")
	case c.CoalesceInterval < 0 || c.CoalesceInterval > eventloop.MaxInterval:
		return fmt.Errorf("--coalesce-interval is %s, expected 0 to %s", c.CoalesceInterval, eventloop.MaxInterval)
	case c.DrainTimeout < 0:
		return fmt.Errorf("--drain-timeout is %s, expected 0 or more", c.DrainTimeout)
	case c.ShutdownTimeout < 0:
		return fmt.Errorf("--shutdown-timeout is %s, expected 0 or more", c.ShutdownTimeout)
	}
	for _, address := range c.Guards {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--guards: %w", err)
		}
	}
	if c.Backend.URL != "" {
		return errors.Join(c.Limits.Validate(), c.Backend.Validate())
	}
	return errors.Join(c.Limits.Validate(), c.Simulator.Validate())
}

// checkCertificateLimits reports at the start what the guards would refuse.
func (c *Config) checkCertificateLimits() error {
	limits := c.Credentials.GetLimits()
	for _, name := range c.listWorkerNames() {
		if err := limits.CheckWorker(name, c.Model); err != nil {
			return err
		}
	}
	return nil
}

// validateAddress checks that other nodes can dial the advertised address.
func validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() || port == "" || port == "0" ||
		len(address) > protocol.MaxNameBytes {
		return fmt.Errorf("gateways cannot dial %q: set --advertise to this worker's HOST:PORT", address)
	}
	return nil
}
