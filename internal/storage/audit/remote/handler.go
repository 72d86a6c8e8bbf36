// Package remote reads a running cluster's logs. Guards serve verified log entries
// on the admin API, and the client decodes them, so a large query takes little of a
// guard's CPU time and gives the same answer as an offline one.
package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	pathPrefix = "/v1/audit/groups/"
	// maxConcurrentReads bounds the CPU time and memory that readers take from a guard.
	maxConcurrentReads = 4
	// listingLifetime is how long a listing, which holds the unsealed entries, stays in memory.
	listingLifetime = 30 * time.Second
	// catchUpTimeout bounds the wait for a replica to apply a requested index.
	catchUpTimeout = 2 * time.Second
)

// Replica is the part of *replication.Group that the handler uses.
type Replica interface {
	ReadIndex(context.Context) (uint64, error)
	GetStatus() replication.Status
	Flush(context.Context) error
}

// HandlerConfig connects a handler to its guard.
type HandlerConfig struct {
	DataDirectory string
	// Contracts follows DataDirectory.
	Contracts *audit.TimelineCache
	Member    protocol.MemberID
	// GetReplica returns a nil interface for a group that the guard does not host.
	GetReplica func(group uint32) Replica
	GetCatalog func() *catalog.Catalog
	// PeerTransport reaches the admin addresses of the other guards.
	PeerTransport http.RoundTripper
}

// readIndexResponse is a guard's relation to a group.
type readIndexResponse struct {
	Hosted bool `json:"hosted"`
	// Index is at or above every entry that was committed before the request. Only the leader sets it.
	Index uint64 `json:"index"`
	// AdminAddresses lists all guards.
	AdminAddresses []string `json:"admin_addresses"`
}

type indexRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

type handler struct {
	HandlerConfig
	reads        *semaphore.Weighted
	usageBatches usageBatches
	// tenantQueries has a *semaphore.Weighted for each protocol.TenantID that has asked for its usage.
	tenantQueries sync.Map

	mutex    sync.Mutex // protects listings
	listings map[uint32][]audit.Segment
	expiry   *time.Timer
}

// NewHandler returns the handler of GET /v1/audit/. The caller must authenticate requests.
func NewHandler(config HandlerConfig) http.Handler {
	h := &handler{
		HandlerConfig: config,
		reads:         semaphore.NewWeighted(maxConcurrentReads),
		usageBatches:  usageBatches{turn: semaphore.NewWeighted(1), waiting: map[usageBatchKey]*usageBatch{}},
		listings:      map[uint32][]audit.Segment{},
	}
	h.expiry = time.AfterFunc(listingLifetime, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		clear(h.listings)
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+relayPrefix+"{address}"+pathPrefix+"{group}/{resource}", h.serveRelay)
	for name, serve := range map[string]func(*http.Request, uint32) ([]byte, error){
		"read-index": h.serveReadIndex, "segments": h.serveSegments, "entries": h.serveEntries, "verify": h.serveVerify,
		"pruned-tickets": h.servePrunedTickets, "rollup": h.serveRollup, "may-contain": h.serveMayContain,
		"usage": h.serveUsage,
	} {
		mux.HandleFunc("GET "+pathPrefix+"{group}/"+name, func(writer http.ResponseWriter, request *http.Request) {
			var body []byte
			group, err := strconv.ParseUint(request.PathValue("group"), 10, 32)
			if err == nil {
				body, err = serve(request, uint32(group))
			}
			switch {
			case errors.As(err, new(*strconv.NumError)):
				http.Error(writer, err.Error(), http.StatusBadRequest)
			case errors.Is(err, wal.ErrCorrupt):
				http.Error(writer, err.Error(), statusCorrupt)
			case errors.Is(err, audit.ErrPruned):
				http.Error(writer, err.Error(), statusPruned)
			case err != nil:
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			default:
				writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
				_, _ = writer.Write(body) // The client detects a short body.
			}
		})
	}
	return mux
}

func (h *handler) serveReadIndex(request *http.Request, group uint32) ([]byte, error) {
	var response readIndexResponse
	for _, member := range h.GetCatalog().Members {
		if !member.Removed && member.AdminAddress != "" {
			response.AdminAddresses = append(response.AdminAddresses, member.AdminAddress)
		}
	}
	if replica := h.GetReplica(group); replica != nil {
		response.Hosted = true
		if index, err := replica.ReadIndex(request.Context()); err == nil {
			response.Index = index
		}
	}
	return json.Marshal(response)
}

func parseIndex(request *http.Request, name string) (uint64, error) {
	index, err := strconv.ParseUint(request.URL.Query().Get(name), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("parameter %s: %w", name, err)
	}
	return index, nil
}

func (h *handler) serveSegments(request *http.Request, group uint32) ([]byte, error) {
	through, err := parseIndex(request, "through")
	if err != nil {
		return nil, err
	}
	segments, err := h.refreshListing(request.Context(), group, through)
	if err != nil {
		return nil, err
	}
	ranges := make([]indexRange, len(segments))
	for position, segment := range segments {
		ranges[position] = indexRange{segment.FirstIndex, segment.LastIndex}
	}
	return json.Marshal(ranges)
}

func reachesIndex(segments []audit.Segment, index uint64) bool {
	return len(segments) > 0 && segments[len(segments)-1].LastIndex >= index
}

// getListing returns the cached listing of the group if it reaches index through, and otherwise a new one.
func (h *handler) getListing(ctx context.Context, group uint32, through uint64) ([]audit.Segment, error) {
	if segments := h.getCachedListing(group); reachesIndex(segments, through) {
		return segments, nil
	}
	return h.refreshListing(ctx, group, through)
}

func (h *handler) getCachedListing(group uint32) []audit.Segment {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expiry.Reset(listingLifetime)
	return h.listings[group]
}

// refreshListing lists the group's segments, once they reach index through.
func (h *handler) refreshListing(ctx context.Context, group uint32, through uint64) ([]audit.Segment, error) {
	if err := h.waitUntilReadable(ctx, group, through); err != nil {
		return nil, err
	}
	return h.readListing(ctx, group, through)
}

// readListing follows waitUntilReadable.
func (h *handler) readListing(ctx context.Context, group uint32, through uint64) ([]audit.Segment, error) {
	if err := h.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.reads.Release(1)
	segments, err := h.Contracts.ListOwnSegments(ctx, group)
	if err != nil {
		return nil, err
	}
	if !reachesIndex(segments, through) {
		return nil, fmt.Errorf("the replica's disk does not have index %d yet", through)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.listings[group] = segments
	h.expiry.Reset(listingLifetime)
	return segments, nil
}

func (h *handler) waitUntilReadable(ctx context.Context, group uint32, index uint64) error {
	replica := h.GetReplica(group)
	if replica == nil {
		return fmt.Errorf("this guard does not host %s", protocol.GetGroupName(group))
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for status := replica.GetStatus(); status.Applied < index || status.Recovering; status = replica.GetStatus() {
		if status.Recovering || ctx.Err() != nil {
			return fmt.Errorf("the replica is catching up: it has applied index %d of %d", status.Applied, index)
		}
		time.Sleep(2 * time.Millisecond)
	}
	return replica.Flush(ctx)
}

// serveEntries returns the entries from first, which starts a segment, to last; with head=1, only the first of them.
func (h *handler) serveEntries(request *http.Request, group uint32) ([]byte, error) {
	first, firstError := parseIndex(request, "first")
	last, lastError := parseIndex(request, "last")
	if err := errors.Join(firstError, lastError); err != nil {
		return nil, err
	}
	ctx := request.Context()
	segments, err := h.getListing(ctx, group, last)
	if err != nil {
		return nil, err
	}
	position := slices.IndexFunc(
		segments,
		func(segment audit.Segment) bool { return segment.FirstIndex == first && segment.LastIndex >= last },
	)
	if position < 0 {
		return nil, fmt.Errorf("the replica has no segment from index %d to %d", first, last)
	}
	read := segments[position].Read
	if request.URL.Query().Get("head") == "1" {
		read = segments[position].ReadFirst
	}
	if err := h.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.reads.Release(1)
	entries, err := read(ctx)
	if err != nil {
		return nil, err
	}
	if end := slices.IndexFunc(entries, func(entry wal.Entry) bool { return entry.Index > last }); end >= 0 {
		entries = entries[:end]
	}
	return audit.EntryRange{FirstIndex: first, LastIndex: last, Entries: entries}.Encode(), nil
}

func (h *handler) servePrunedTickets(request *http.Request, group uint32) ([]byte, error) {
	return json.Marshal(audit.Directories{h.DataDirectory}.ReadPrunedTickets(request.Context(), group))
}

func (h *handler) serveVerify(request *http.Request, group uint32) ([]byte, error) {
	if err := h.reads.Acquire(request.Context(), 1); err != nil {
		return nil, err
	}
	defer h.reads.Release(1)
	results, err := audit.Directories{h.DataDirectory}.Verify(request.Context(), group)
	if err != nil {
		return nil, err
	}
	return json.Marshal(results)
}
