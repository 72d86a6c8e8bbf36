// Package backend is the executor that forwards jobs to an OpenAI-compatible model server.
//
// The agent first learns its server (profile.go, canceldelay.go, timings.go). From then on a job's failure or
// silence only prompts a probe, and the probe decides whether the worker is available (monitor.go).
// Each job is also judged by its own progress (lostcalls.go).
package backend

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// Driver serializes access to a core.Host.
type Driver interface {
	// Update calls change with exclusive access to the host.
	Update(change func(now protocol.Time, host *core.Host))
}

// Backend is the executor of one worker. It implements core.Executor.
type Backend struct {
	config         Config
	driver         Driver
	loop           *eventloop.Loop
	worker         *core.Worker
	maxOutputBytes int
	recorder       executionlog.Recorder
	logger         *slog.Logger
	client         client
	// serverModelJSON and publicModelJSON are the JSON strings of the model's names, or "" without Config.Model.
	serverModelJSON, publicModelJSON string
	// requests counts the calls.
	requests sync.WaitGroup
	// profile is replaced whole each time that the agent learns the server.
	profile atomic.Pointer[profile]
	// cacheSecret is the source of the tenants' salts.
	cacheSecret atomic.Pointer[protocol.CacheSecret]
	// probeDue wakes runProbes.
	probeDue chan struct{}
	// ollamaAliases caches isOllamaAlias by name and digest, because /api/show parses a model's file.
	ollamaAliases sync.Map
	// checkedAdapters has, by an adapter's name, the profile with which checkAdapter last passed.
	checkedAdapters sync.Map

	models modelChecker

	timings

	// The driver protects the fields below.
	calls        map[*call]struct{} // the open requests
	confirmation confirmation
	// stopsOnHalfClose says that the server ends a request whose client has ended its sending side.
	stopsOnHalfClose bool
	health
}

// New adds a worker to the driver's host. It is unavailable until Monitor has learned
// the server. loop reads the server's responses. config must be valid, and recorder may be nil.
func New(config Config, driver Driver, loop *eventloop.Loop, registration protocol.Registration, maxOutputBytes int,
	recorder executionlog.Recorder, logger *slog.Logger) *Backend {
	b := &Backend{
		config:         config,
		driver:         driver,
		loop:           loop,
		maxOutputBytes: maxOutputBytes,
		recorder:       recorder,
		logger:         logger.With("worker", registration.Name),
		client:         newClient(&config, registration.Name, loop),
		confirmation:   confirmation{maxWait: maxModelListWait},
		probeDue:       make(chan struct{}, 1),
		calls:          map[*call]struct{}{},
		health:         health{checkError: errStarting, probeError: errStarting, problem: errStarting},
	}
	if config.Model != "" {
		b.serverModelJSON = string(jsonencode.AppendString(nil, config.Model))
		b.publicModelJSON = string(jsonencode.AppendString(nil, registration.Model))
	}
	b.serverSlots = int(registration.Slots)
	b.profile.Store(new(profile))
	b.SetCacheSecret(protocol.NewCacheSecret())
	driver.Update(func(now protocol.Time, host *core.Host) {
		b.worker = host.AddWorker(registration, b)
		host.SetAvailable(now, b.worker, false)
	})
	return b
}
