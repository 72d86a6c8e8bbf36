// Package ops serves a node's operations endpoints: /healthz, /readyz, /agent-check, /metrics and, when enabled,
// /debug and /fault. They are unauthenticated and separate from tenant traffic.
package ops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"
)

const (
	readTimeout   = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	maxFaultBytes = 1 << 10
)

// Server is a node's operations server. Metrics and handlers may be added while it runs.
type Server struct {
	// Registry holds the metrics served at /metrics.
	Registry *prometheus.Registry
	// Mux routes the server's requests.
	Mux *http.ServeMux

	gatherer       atomic.Pointer[prometheus.Gatherer]
	checkReadiness atomic.Pointer[func() error]
	getWeight      atomic.Pointer[func() int]
	isProfiling    bool
}

// New returns a server that is healthy, and not ready until SetReadiness is called.
func New() *Server {
	server := &Server{Registry: prometheus.NewRegistry(), Mux: http.NewServeMux()}
	server.Registry.MustRegister(
		collectors.NewGoCollector(),
		hostCPUCollector{procfs.DefaultMountPoint},
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	server.SetReadiness(func() error { return errors.New("node is starting") })
	server.Mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		writeResult(writer, nil, 0)
	})
	server.SetWeight(func() int { return maxWeight })
	server.Mux.HandleFunc("GET /readyz", server.serveReadiness)
	server.Mux.HandleFunc("GET /agent-check", server.serveAgentCheck)
	server.Mux.Handle("GET /metrics", promhttp.HandlerFor(
		prometheus.GathererFunc(server.gatherMetrics), promhttp.HandlerOpts{}))
	return server
}

// SetGatherer adds the metrics of gatherer to those of Registry, whose names must differ. They are served as they are:
// prometheus.Gatherers would check and sort each series.
func (s *Server) SetGatherer(gatherer prometheus.Gatherer) { s.gatherer.Store(&gatherer) }

func (s *Server) gatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := s.Registry.Gather()
	gatherer := s.gatherer.Load()
	if gatherer == nil {
		return families, err
	}
	otherFamilies, otherErr := (*gatherer).Gather()
	return append(families, otherFamilies...), errors.Join(err, otherErr)
}

// SetReadiness sets the function behind /readyz. A non-nil error yields status 503 with its text.
func (s *Server) SetReadiness(check func() error) { s.checkReadiness.Store(&check) }

// EnableProfiling serves the Go profiles under /debug/pprof.
func (s *Server) EnableProfiling() {
	s.isProfiling = true
	s.Mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.Mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.Mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.Mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// HandleProfile serves a node's own profile at pattern, if EnableProfiling has been called.
func (s *Server) HandleProfile(pattern string, handler http.HandlerFunc) {
	if s.isProfiling {
		s.Mux.HandleFunc(pattern, handler)
	}
}

// HandleFault serves PUT /fault. It passes the trimmed request body to setFault, whose error
// yields status 400. Call it only under --enable-fault-injection.
func (s *Server) HandleFault(setFault func(fault string, request *http.Request) error) {
	s.Mux.HandleFunc("PUT /fault", func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxFaultBytes))
		if err == nil {
			err = setFault(strings.TrimSpace(string(body)), request)
		}
		writeResult(writer, err, http.StatusBadRequest)
	})
}

// Serve listens on address until ctx is cancelled, and then returns nil.
func (s *Server) Serve(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("operations server: %w", err)
	}
	return ServeHTTP(ctx, listener, s.Mux)
}

// ServeHTTP serves handler on listener until ctx is cancelled, then closes every connection and
// returns nil.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func writeResult(writer http.ResponseWriter, err error, errorStatus int) {
	if err != nil {
		http.Error(writer, err.Error(), errorStatus)
		return
	}
	_, _ = io.WriteString(writer, "ok\n")
}
