package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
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

	// Features and Proposals have one element for each attempt, except those that the shard will only redirect
	// or replay.
	Features  []protocol.Features
	Proposals []protocol.Proposal

	// Keys, EmbeddedWindows and Archived have one element for each lookup.
	Keys              []protocol.RequestKey
	EmbeddedWindows   []protocol.Window
	Archived          []requestid.Entry
	ArchiveGeneration uint64

	// attempts and reports list those of all requests. offsets has an element for each request, and one for the end.
	attempts []keyedAttempt
	reports  []*protocol.Report
	offsets  []itemOffset
	// attemptKeys has the keys of attempts.
	attemptKeys keyFilter
}

type keyedAttempt struct {
	*protocol.Attempt
	key      protocol.RequestKey
	lookup   int32 // its position in Archived, or noLookup
	proposal int32 // its position in Features and Proposals, or noProposal
	// isRepeated says that an earlier attempt of the batch may have its key.
	isRepeated bool
}

// keyFilter is a Bloom filter with three bits in one word. With 1,000 keys, 1 of 1,500 others seems to be in it.
type keyFilter [2048]uint64

func (f *keyFilter) findBits(key *protocol.RequestKey) (word *uint64, mask uint64) {
	// The hash needs no seed, since a collision costs no more than a repeated key.
	hash := (binary.LittleEndian.Uint64(key[:]) ^ binary.LittleEndian.Uint64(key[8:])) * 0x9e3779b97f4a7c15
	return &f[hash>>53], 1<<(hash>>47&63) | 1<<(hash>>41&63) | 1<<(hash>>35&63)
}

func (f *keyFilter) mayContain(key *protocol.RequestKey) bool {
	word, mask := f.findBits(key)
	return *word&mask == mask
}

func (f *keyFilter) add(key *protocol.RequestKey) {
	word, mask := f.findBits(key)
	*word |= mask
}

const noLookup, noProposal = -1, -1

// itemOffset has the positions of a request's first items.
// Its lookups are for its watches, then its queries, then its attempts.
type itemOffset struct{ attempt, report, lookup, proposal int }

// maxPrivateIDAge is the age up to which no client can have learned a generated request ID.
const maxPrivateIDAge = 100 * time.Millisecond

// needsLookup reports whether the attempt's request ID can be in the archive. A generated ID can
// be there too: after decision_timeout the client may retry with it, and overtake the first attempt.
func (b *Batch) needsLookup(attempt *protocol.Attempt) bool {
	return !attempt.GeneratedID || attempt.Resent || b.Now.Sub(attempt.Arrival) > maxPrivateIDAge
}

// Prepare lists the features and the keys of Requests, and zeroes the answers.
func (b *Batch) Prepare(current *catalog.Catalog) {
	b.Features = b.Features[:0]
	b.Keys = b.Keys[:0]
	b.EmbeddedWindows = b.EmbeddedWindows[:0]
	for index := range b.attempts {
		word, _ := b.attemptKeys.findBits(&b.attempts[index].key)
		*word = 0
	}
	b.attempts = b.attempts[:0]
	b.reports = b.reports[:0]
	b.offsets = append(b.offsets[:0], itemOffset{})
	addLookup := func(key protocol.RequestKey, embedded protocol.Window) {
		b.Keys, b.EmbeddedWindows = append(b.Keys, key), append(b.EmbeddedWindows, embedded)
	}
	for _, request := range b.Requests {
		for _, watch := range request.Watches {
			addLookup(watch.Key, 0)
		}
		for _, query := range request.Queries {
			addLookup(query.Key, query.EmbeddedWindow)
		}
		for index := range request.Reports {
			b.reports = append(b.reports, &request.Reports[index])
		}
		for index := range request.Attempts {
			attempt := &request.Attempts[index]
			keyed := keyedAttempt{
				Attempt:  attempt,
				key:      protocol.NewRequestKey(attempt.Tenant, attempt.RequestID),
				lookup:   noLookup,
				proposal: noProposal,
			}
			keyed.isRepeated = b.attemptKeys.mayContain(&keyed.key)
			b.attemptKeys.add(&keyed.key)
			if b.needsLookup(attempt) {
				keyed.lookup = int32(len(b.Keys))
				addLookup(keyed.key, requestid.GetAttemptWindow(attempt))
			}
			if attempt.Model != 0 && !current.Ownerships.IsFormerOwner(attempt.Tenant, request.Shard) {
				keyed.proposal = int32(len(b.Features))
				b.addFeatures(current, attempt)
			}
			b.attempts = append(b.attempts, keyed)
		}
		b.offsets = append(b.offsets, itemOffset{
			attempt: len(b.attempts), report: len(b.reports), lookup: len(b.Keys), proposal: len(b.Features),
		})
	}
	b.Proposals, b.Archived = resizeZeroed(b.Proposals, len(b.Features)), resizeZeroed(b.Archived, len(b.Keys))
}

func (b *Batch) addFeatures(current *catalog.Catalog, attempt *protocol.Attempt) {
	contract := current.Plans.FindPlan(attempt.Arrival.Window()).FindContract(attempt.Tenant, attempt.Model)
	b.Features = append(b.Features, newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, contract))
}

var absentProposal protocol.Proposal

// getProposal returns the learner's proposal for attempts[index].
func (b *Batch) getProposal(index int) *protocol.Proposal {
	if position := b.attempts[index].proposal; position != noProposal {
		return &b.Proposals[position]
	}
	return &absentProposal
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
