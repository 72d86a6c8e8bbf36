package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Promise names what a Violation breaks.
type Promise string

// The promises of docs/promises.md, and more causes of failure.
const (
	P1       Promise = "P1"
	P2       Promise = "P2"
	P3       Promise = "P3"
	P4       Promise = "P4"
	P5       Promise = "P5"
	P6       Promise = "P6"
	Billing  Promise = "billing"
	Limits   Promise = "limits"
	Liveness Promise = "liveness"
	Panic    Promise = "panic"
)

// Violation is the first broken promise of a run.
type Violation struct {
	Promise Promise
	Detail  string
}

// Error implements error.
func (v *Violation) Error() string { return string(v.Promise) + ": " + v.Detail }

// request is one request ID of one tenant.
type request struct {
	// isDuplicateFlood marks the request that a DuplicateFlood repeats.
	isDuplicateFlood bool

	tenant                        protocol.TenantID
	id                            []byte
	body                          body
	stream, oversize, generatedID bool
	retryCount                    int
	attempts                      []*attempt
}

// attempt is what a client sent in one HTTP request, and what it got.
type attempt struct {
	lifecycle.Request
	request                 *request
	variant                 uint32
	gateway                 *gateway
	submittedAt, finishedAt time.Duration
	wasGatewayReady         bool // when it was submitted
	isLost                  bool // its gateway died
	isDisconnected          bool // its client left
	leftAt                  time.Duration
	receivedBeforeLeaving   int             // bytes of streamed
	ticket                  protocol.Update // the admission, if there was one
	// The client reads only bufferBytes until stalledUntil.
	bufferBytes  int
	stalledUntil time.Duration
	streamed     []byte
}

func (a *attempt) String() string {
	return fmt.Sprintf("attempt %d on %s (kind %d, tenant %d, request ID %s, submitted at %v)",
		a.Attempt.Handle, a.gateway.name, a.Kind, a.request.tenant, a.request.id, a.submittedAt)
}

// getReceived returns the streamed bytes that the gateway wrote while the client was connected.
func (a *attempt) getReceived() []byte {
	if a.isDisconnected {
		return a.streamed[:a.receivedBeforeLeaving]
	}
	return a.streamed
}

// needsResult reports whether the client waited for the output until the attempt ended.
func (a *attempt) needsResult() bool {
	isAsked := !a.Async && (a.Kind == lifecycle.KindExecute || !a.request.stream)
	return isAsked && !a.isDisconnected && !a.isLost
}

func (a *attempt) hasReceivedResult() bool {
	return a.isCompleted() && a.Delivery.HasOutput && a.needsResult()
}

// getDepartureTime returns when the client left, or else when the attempt ended.
func (a *attempt) getDepartureTime() time.Duration { return cmp.Or(a.leftAt, a.finishedAt) }

func (a *attempt) isCompleted() bool {
	return a.Status.State == protocol.StateClosed && a.Status.Outcome.Cause == protocol.CodeNone
}

// outage is an interval in which a fault impaired a gateway or worker.
type outage struct {
	from, until time.Duration
	// isSilent is set if it could not send to the guards or not receive from them, and isDeath if its process ended.
	isSilent, isDeath bool
	// isInboundBlocked is set if it could send, but received nothing.
	isInboundBlocked bool
}

type committedCatalog struct {
	*catalog.Catalog
	at time.Duration
}

// history is the checker's input: the records of clients and executors, the
// injected faults, and the committed logs. Its methods read no other state.
type history struct {
	scenario *Scenario
	now      *time.Duration

	requests   []*request
	executions []*execution
	outages    map[*machine][]outage
	// cutOffWorkers has, by the lease clock of each proposed change, the workers that had no route to its leader.
	cutOffWorkers map[time.Duration][]*machine

	entries                 [][]wal.Entry // by group, from index 1
	snapshotHashes          map[[2]uint64]uint64
	catalogs                []committedCatalog
	audits                  []*audit                      // by shard
	counts                  map[tenantWindow]windowCounts // over all shards
	tokenAccounts           map[protocol.TenantID]*tokenAccount
	exactTokenDecisionCount int
}

func newHistory(scenario *Scenario, now *time.Duration) *history {
	h := &history{
		scenario:       scenario,
		now:            now,
		outages:        map[*machine][]outage{},
		entries:        make([][]wal.Entry, scenario.ShardCount+1),
		counts:         map[tenantWindow]windowCounts{},
		tokenAccounts:  map[protocol.TenantID]*tokenAccount{},
		snapshotHashes: map[[2]uint64]uint64{},
		cutOffWorkers:  map[time.Duration][]*machine{},
		catalogs:       []committedCatalog{{Catalog: new(catalog.Catalog)}},
	}
	for id := range scenario.ShardCount {
		h.audits = append(h.audits, newAudit(h, protocol.ShardID(id)))
	}
	return h
}

// fail ends the run.
func (h *history) fail(promise Promise, format string, arguments ...any) {
	panic(&Violation{promise, fmt.Sprintf("at %v: ", *h.now) + fmt.Sprintf(format, arguments...)})
}

func (h *history) getCatalog() *catalog.Catalog { return h.catalogs[len(h.catalogs)-1].Catalog }

// recordEntry takes each entry that any replica applies.
func (h *history) recordEntry(group uint32, entry wal.Entry) {
	if known := h.entries[group]; entry.Index <= uint64(len(known)) {
		if first := known[entry.Index-1]; first.Term != entry.Term || !bytes.Equal(first.Data, entry.Data) {
			h.fail(P6, "two different entries are committed at index %d of group %d", entry.Index, group)
		}
		return
	}
	h.entries[group] = append(h.entries[group], entry)
	switch isControl, key := group == protocol.ControlGroup, [2]uint64{uint64(group), entry.Index}; {
	case entry.Kind == wal.KindApplication && isControl:
		h.catalogs = append(h.catalogs, committedCatalog{h.getCatalog().Apply(decode[catalog.Change](entry.Data)), *h.now})
		if h.scenario.Log != nil {
			fmt.Fprintf(h.scenario.Log, "%10.6f catalog %+v\n", h.now.Seconds(), *decode[catalog.Change](entry.Data))
		}
		h.checkCatalog(h.catalogs[len(h.catalogs)-2].Catalog, h.getCatalog())
	case entry.Kind == wal.KindApplication:
		h.audits[group-1].readEntry(entry)
	case entry.Kind == wal.KindSeal && isControl:
		h.snapshotHashes[key] = xxh3.Hash(codec.Append(nil, h.getCatalog().Snapshot()))
	case entry.Kind == wal.KindSeal:
		h.snapshotHashes[key] = xxh3.Hash(codec.Append(nil, h.audits[group-1].replayed.Snapshot()))
	}
}

// checkSnapshot compares a replica's state with a replay of the whole log.
func (h *history) checkSnapshot(name string, group uint32, index uint64, data []byte) {
	if xxh3.Hash(data) != h.snapshotHashes[[2]uint64{uint64(group), index}] {
		h.fail(P6, "the state of %s at index %d of group %d differs from a replay of the log", name, index, group)
	}
}

// findOutage returns an outage of the machine that overlaps the interval and is accepted, or nil.
func (h *history) findOutage(of *machine, from, until time.Duration, accept func(*outage) bool) *outage {
	for index := range h.outages[of] {
		if found := &h.outages[of][index]; found.from <= until && found.until >= from && (accept == nil || accept(found)) {
			return found
		}
	}
	return nil
}

// sumResultBytes bounds the storage that the tenant's results take on all workers.
func (h *history) sumResultBytes(tenant protocol.TenantID, hasResultStore bool) (sum int) {
	overheadBytes := 512
	if hasResultStore {
		overheadBytes += 8 << 10
	}
	for _, ran := range h.executions {
		if ran.completed && h.requests[ran.body.request].tenant == tenant {
			sum += len(ran.output) + overheadBytes
		}
	}
	return sum
}

// exceedsSlotShare reports whether the tenant's last completed executions took longer, on average, than
// the workers' slots divided by their capacity. The slots that it then borrows may be reclaimed.
func (h *history) exceedsSlotShare(tenant protocol.TenantID, executions []*execution) bool {
	const sampleCount = 16
	var count, total time.Duration
	for _, ran := range slices.Backward(executions) {
		if count < sampleCount && ran.completed && h.requests[ran.body.request].tenant == tenant {
			count, total = count+1, total+ran.body.serviceTime*time.Duration(ran.body.choiceCount)
		}
	}
	return total*time.Duration(h.scenario.WorkerCapacityRPS) > count*time.Duration(h.scenario.WorkerSlots)*time.Second
}
