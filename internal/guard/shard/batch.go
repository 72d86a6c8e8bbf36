package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/requestid"
)

// Request is a gateway's batch, with the guard through which it came.
type Request struct {
	protocol.ShardRequest
	Via protocol.MemberID
	// ReceivedAt is when the guard process queued the request. The leader does not read it.
	ReceivedAt time.Time
	payload    []byte // that the request IDs point into, after Decode
}

// Decode replaces the request with a copy of an encoded protocol.ShardRequest, and reuses its buffers.
func (r *Request) Decode(via protocol.MemberID, payload []byte) error {
	r.Via, r.payload = via, append(r.payload[:0], payload...)
	return codec.Decode(r.payload, &r.ShardRequest)
}

// Batch is a step's requests, with the answers that need I/O. The caller sets
// Requests and Now, and calls Prepare. It then fills Proposals from the learner, and
// Archived and ArchiveGeneration from the request ID archive.
type Batch struct {
	Requests []*Request
	Now      protocol.Time

	// Features and Proposals have one element for each attempt.
	Features  []protocol.Features
	Proposals []protocol.Proposal

	// Keys, EmbeddedWindows and Archived have one element for each lookup.
	Keys              []protocol.RequestKey
	EmbeddedWindows   []protocol.Window
	Archived          []requestid.Entry
	ArchiveGeneration uint64

	// attempts and reports list those of all requests.
	attempts                            []keyedAttempt
	reports                             []*protocol.Report
	nextAttempt, nextReport, nextLookup int
}

type keyedAttempt struct {
	*protocol.Attempt
	key protocol.RequestKey
}

// maxPrivateIDAge is the age up to which no client can have learned a generated request ID.
const maxPrivateIDAge = 100 * time.Millisecond

// needsLookup reports whether the attempt's request ID can be in the archive. A generated ID can
// be there too: after decision_timeout the client may retry with it, and overtake the first attempt.
func (b *Batch) needsLookup(attempt *protocol.Attempt) bool {
	return !attempt.GeneratedID || attempt.Resent || b.Now.Sub(attempt.Arrival) > maxPrivateIDAge
}

// Prepare lists the features and the keys of Requests, and zeroes the answers.
func (b *Batch) Prepare(current *catalog.Catalog) {
	b.Features, b.Keys, b.EmbeddedWindows, b.attempts, b.reports = b.Features[:0], b.Keys[:0], b.EmbeddedWindows[:0], b.attempts[:0], b.reports[:0]
	addLookup := func(key protocol.RequestKey, embedded protocol.Window) {
		b.Keys, b.EmbeddedWindows = append(b.Keys, key), append(b.EmbeddedWindows, embedded)
	}
	for _, request := range b.Requests {
		for _, watch := range request.Watches {
			addLookup(watch.Key, 0)
		}
		for index := range request.Reports {
			b.reports = append(b.reports, &request.Reports[index])
		}
		for index := range request.Attempts {
			attempt := &request.Attempts[index]
			key := protocol.NewRequestKey(attempt.Tenant, attempt.RequestID)
			if b.needsLookup(attempt) {
				addLookup(key, requestid.ParseEmbeddedWindow(attempt.RequestID))
			}
			contract := current.Plans.At(attempt.Arrival.Window()).FindContract(attempt.Tenant, attempt.Model)
			b.Features = append(b.Features, newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, contract))
			b.attempts = append(b.attempts, keyedAttempt{attempt, key})
		}
		for _, query := range request.Queries {
			addLookup(query.Key, 0)
		}
	}
	b.Proposals, b.Archived = resizeZeroed(b.Proposals, len(b.Features)), resizeZeroed(b.Archived, len(b.Keys))
	b.nextAttempt, b.nextReport, b.nextLookup = 0, 0, 0
}

func (b *Batch) takeArchived() *requestid.Entry {
	b.nextLookup++
	return &b.Archived[b.nextLookup-1]
}

// skip advances past a request that is not handled.
func (b *Batch) skip(request *Request) {
	b.nextAttempt += len(request.Attempts)
	b.nextReport += len(request.Reports)
	b.nextLookup += len(request.Watches) + len(request.Queries)
	for index := range request.Attempts {
		if b.needsLookup(&request.Attempts[index]) {
			b.nextLookup++
		}
	}
}

func newFeatures(tenant protocol.TenantID, model protocol.ModelID, size protocol.RequestSize, stream bool,
	contract *catalog.Contract) protocol.Features {
	features := protocol.Features{Tenant: tenant, Model: model, Size: size, Stream: stream}
	if contract != nil {
		features.Deadline, features.FloorRPS = contract.Deadline, contract.FloorRPS
	}
	return features
}

func resizeZeroed[T any](list []T, length int) []T {
	list = slices.Grow(list[:0], length)[:length]
	clear(list)
	return list
}
