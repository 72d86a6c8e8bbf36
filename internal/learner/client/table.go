package client

import (
	"math/bits"
	"time"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// refreshInterval is the age at which a probe renews the answers of an entry that is in use.
	refreshInterval = 50 * time.Millisecond
	// An entry without a request for entryRetention is deleted, or, if it is a default, renewed every idleRefreshInterval.
	entryRetention, idleRefreshInterval = 5 * time.Second, 2 * time.Second
	// maxEntries bounds the table. Other requests use the defaults.
	maxEntries = 16 << 10
	// maxScannedEntries bounds the work and the rows of one probe.
	maxScannedEntries = 1024
	// maxAnswerUses is the count of requests that get the workers of one answer, so that a burst does not herd.
	maxAnswerUses = 3
	// From vagueMaxTokens on, an output's length depends more on its tenant than on its limit.
	vagueMaxTokens = 1024
)

// entryKind says which fields of its answers an entry supplies.
type entryKind uint8

const (
	kindAdmission entryKind = iota // Admit and Class, for a tenant
	kindPlacement                  // Workers, Median and P99, for a size class
	kindDefault                    // Admit, Class and Workers, for a request whose own entry has no answer yet
)

// entryKey identifies the requests that share answers. It has no padding, so that it hashes as plain memory.
type entryKey struct {
	tenant      protocol.TenantID
	model       uint32
	sizeClass   uint16
	kind        entryKind
	hasContract bool
}

func getAdmissionKey(request *protocol.Features) entryKey {
	key := getDefaultKey(request)
	key.kind, key.tenant = kindAdmission, request.Tenant
	return key
}

// getPlacementKey has every feature that the choice of a worker may depend on.
func getPlacementKey(request *protocol.Features) entryKey {
	size := &request.Size
	key := entryKey{kind: kindPlacement, model: uint32(request.Model)}
	// A class spans a factor of 2 in the prompt, and of √2 in the output limit.
	key.sizeClass = uint16(bits.Len32(size.PromptTokens)<<8 | bits.Len64(uint64(size.MaxTokens)*uint64(size.MaxTokens)))
	if size.MaxTokens == 0 || size.MaxTokens >= vagueMaxTokens {
		key.tenant = request.Tenant
	}
	return key
}

func getDefaultKey(request *protocol.Features) entryKey {
	return entryKey{kind: kindDefault, model: uint32(request.Model), hasContract: request.Deadline != 0}
}

// entry holds the latest batch's answers to requests with one key.
type entry struct {
	answers  []protocol.Proposal
	useCount int // since the answers were set
	usedAt   time.Duration
	askedAt  time.Duration
	version  uint64 // table.version when the answers were set
	key      entryKey
	features protocol.Features // of the latest request, which a probe repeats
}

// batch is the rows of one message, with the entries that their answers renew.
type batch struct {
	features []protocol.Features
	targets  [][2]*entry // An element may be nil.
}

func (b *batch) addRow(features *protocol.Features, first, second *entry) {
	b.features, b.targets = append(b.features, *features), append(b.targets, [2]*entry{first, second})
}

func (b *batch) reset() { b.features, b.targets = b.features[:0], b.targets[:0] }

// table holds the standing proposals: a request gets the learner's answers to the latest requests like it, and its
// own answer serves the next ones. It is a deterministic state machine, and its times are monotonic.
type table struct {
	byKey        map[entryKey]*entry
	entries      []*entry
	defaults     []*entry // also in byKey
	scanPosition int
	version      uint64 // the count of answered batches
}

// proposeRequest returns the standing proposal for request, and adds request to unsent if that has room.
func (t *table) proposeRequest(now time.Duration, request *protocol.Features, unsent *batch) protocol.Proposal {
	admission, placement := t.useEntry(
		now,
		getAdmissionKey(request),
		request,
	), t.useEntry(
		now,
		getPlacementKey(request),
		request,
	)
	if len(unsent.features) < learnerv1.MaxBatchRows {
		unsent.addRow(request, admission, placement)
	}
	if admission = t.selectAnswered(now, admission, request); admission == nil {
		return protocol.Proposal{}
	}
	latest := &admission.answers[len(admission.answers)-1]
	proposal := protocol.Proposal{Present: true, Admit: latest.Admit, Class: latest.Class}
	if placement = t.selectAnswered(now, placement, request); placement == nil {
		return proposal
	}
	answer := &placement.answers[placement.useCount%len(placement.answers)]
	if placement.useCount++; placement.useCount <= maxAnswerUses*len(placement.answers) {
		proposal.Workers = answer.Workers
	}
	if placement.key.kind != kindDefault {
		proposal.Median, proposal.P99 = answer.Median, answer.P99
	}
	return proposal
}

// useEntry returns the entry of key, or nil if it is new and the table is full.
func (t *table) useEntry(now time.Duration, key entryKey, request *protocol.Features) *entry {
	used := t.byKey[key]
	if used == nil {
		if len(t.entries) >= maxEntries {
			return nil
		}
		used = &entry{key: key}
		t.byKey[key], t.entries = used, append(t.entries, used)
	}
	used.features, used.usedAt, used.askedAt = *request, now, now
	return used
}

// selectAnswered returns own if it has answers, or else the request's default if that has some, or else nil.
func (t *table) selectAnswered(now time.Duration, own *entry, request *protocol.Features) *entry {
	if own != nil && len(own.answers) > 0 {
		return own
	}
	fallback := t.byKey[getDefaultKey(request)]
	if fallback == nil || len(fallback.answers) == 0 {
		return nil
	}
	fallback.usedAt = now
	return fallback
}

// addDefaults creates the defaults of the workers' models. Their requests are of tenant 0, which does not exist.
func (t *table) addDefaults(now time.Duration, workers []protocol.WorkerLoad) {
	for index, worker := range workers {
		if index > 0 && worker.Model == workers[index-1].Model {
			continue
		}
		for _, request := range [...]protocol.Features{{}, {Deadline: time.Second, FloorRPS: 1}} {
			request.Model, request.Size.PromptTokens = worker.Model, 64
			if key := getDefaultKey(&request); t.byKey[key] == nil {
				added := &entry{key: key, features: request, usedAt: now, askedAt: now - refreshInterval}
				t.byKey[key], t.defaults = added, append(t.defaults, added)
			}
		}
	}
}

// addDefaultRows adds the defaults that are due to probe, or all of them with isForced.
func (t *table) addDefaultRows(now time.Duration, probe *batch, isForced bool) {
	for _, current := range t.defaults[:min(len(t.defaults), learnerv1.MaxBatchRows-maxScannedEntries)] {
		interval := refreshInterval
		if now-current.usedAt > entryRetention {
			interval = idleRefreshInterval
		}
		if isForced || now-current.askedAt >= interval {
			current.askedAt = now
			probe.addRow(&current.features, current, nil)
		}
	}
}

// addStaleRows adds the entries that no recent request has renewed to probe, and deletes the unused ones.
func (t *table) addStaleRows(now time.Duration, probe *batch) {
	t.addDefaultRows(now, probe, false)
	for range min(len(t.entries), maxScannedEntries) {
		t.scanPosition = (t.scanPosition + 1) % len(t.entries)
		current := t.entries[t.scanPosition]
		if now-current.usedAt > entryRetention {
			last := len(t.entries) - 1
			t.entries[t.scanPosition], t.entries[last] = t.entries[last], nil
			t.entries = t.entries[:last]
			delete(t.byKey, current.key)
		} else if now-current.askedAt >= refreshInterval && current.mayBeOutdated() {
			current.askedAt = now
			probe.addRow(&current.features, current, nil)
		}
	}
}

// mayBeOutdated is false for an admission with the usual answer, which only the tenant's next requests should change.
func (e *entry) mayBeOutdated() bool {
	if e.key.kind != kindAdmission || len(e.answers) == 0 {
		return true
	}
	return !e.answers[0].Admit || (e.answers[0].Class == protocol.Assured) != e.key.hasContract
}

// storeAnswers replaces the answers of the batch's entries. answers has an element for each row.
func (t *table) storeAnswers(answered *batch, answers []protocol.Proposal) {
	t.version++
	for row, targets := range answered.targets {
		for _, target := range targets {
			if target == nil {
				continue
			}
			if target.version != t.version || target.key.kind == kindAdmission {
				target.version, target.answers, target.useCount = t.version, target.answers[:0], 0
			}
			target.answers = append(target.answers, answers[row])
		}
	}
}
