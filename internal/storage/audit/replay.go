package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// maxListedViolations bounds Replay.Violations.
const maxListedViolations = 100

// Replay is the state that the whole history rebuilds, and the invariants that it breaks.
type Replay struct {
	Shards  []ShardReplay `json:"shards"`
	Tenants []TenantUsage `json:"tenants"` // the ledgers' bills
	// Violations describes the first of the ViolationCount violations.
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations"`
	// UnverifiedPlans counts the shards' plans records of which a restore has lost the control log's version.
	// UnverifiedDecisions counts the decisions whose lease or shard is unknown for that reason.
	UnverifiedPlans     uint64 `json:"unverified_plans"`
	UnverifiedDecisions uint64 `json:"unverified_decisions"`
}

// ShardReplay is one shard's rebuilt ledger.
type ShardReplay struct {
	Shard       protocol.ShardID `json:"id"`
	LastIndex   uint64           `json:"last_index"`
	Records     uint64           `json:"records"`
	Admitted    uint64           `json:"admitted"`
	Refused     uint64           `json:"refused"`
	Completed   uint64           `json:"completed"`
	Failed      uint64           `json:"failed"`
	OpenTickets int              `json:"open_tickets"`
	// StateHash is the SHA-256 of the ledger's snapshot, equal on all replicas at LastIndex.
	StateHash string `json:"state_hash"`
}

// Err returns the violations, or nil.
func (r *Replay) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%d violations:\n%s", r.ViolationCount, strings.Join(r.Violations, "\n"))
}

// replayer holds what the replays of the shards share.
type replayer struct {
	log        *Log
	versions   planVersions
	rollbacks  controlRollbacks
	crossShard *crossShardCheck

	mutex                 sync.Mutex // protects the fields below
	result                Replay
	readCount, totalCount int
}

func (r *replayer) reportViolation(group uint32, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ViolationCount++
	if len(r.result.Violations) < maxListedViolations {
		r.result.Violations = append(r.result.Violations, protocol.GetGroupName(group)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (r *replayer) countSegment() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readCount++
	if r.log.Progress != nil {
		r.log.Progress(r.readCount, r.totalCount)
	}
}

// Replay applies every shard's log to a new ledger, with the code that the guards run, and
// checks what no single ledger can: reservations against capacity, request IDs against all
// earlier generations, and ScanUsage against the ledgers' bills. It keeps the request IDs
// in a temporary directory. A broken invariant is in the result, not the error.
func (l *Log) Replay(ctx context.Context) (_ *Replay, err error) {
	if l, err = l.withoutDigests(ctx); err != nil {
		return nil, err
	}
	selected, err := l.newScan(ctx, Query{}, 0)
	if err != nil {
		return nil, err
	}
	r := &replayer{log: l, result: Replay{Violations: []string{}}}
	r.versions, r.rollbacks = r.checkControl(), l.control.listRollbacks()
	r.crossShard, err = newCrossShardCheck(r)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.crossShard.seen.close()) }()
	shards := make([]*shardReplayer, len(selected.shards))
	for _, segments := range l.shards {
		r.totalCount += len(segments)
	}
	// The ledgers and ScanUsage share each read, which a guard may have to decompress and send.
	usageLog := &Log{control: l.control, shards: slices.Clone(l.shards)}
	group, groupContext := errgroup.WithContext(ctx)
	for _, shard := range selected.shards {
		shards[shard] = &shardReplayer{replayer: r, ledger: ledger.New(), ShardReplay: ShardReplay{Shard: shard}}
		var segments []Segment
		segments, usageLog.shards[shard] = shareReads(l.shards[shard])
		group.Go(func() error { return shards[shard].run(groupContext, segments) })
	}
	var usage *Usage
	group.Go(func() (err error) {
		usage, err = usageLog.ScanUsage(groupContext, Query{})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}

	sums, uses := bills{}, []planUse(nil)
	for _, shard := range shards {
		r.result.Shards, uses = append(r.result.Shards, shard.ShardReplay), append(uses, shard.uses...)
		r.result.UnverifiedPlans += shard.unverifiedPlans
		r.result.UnverifiedDecisions += shard.unverifiedDecisions
		for _, account := range shard.ledger.GetAccounts() {
			for class, sum := range account.Usage {
				sums.getOrCreate(billKey{tenant: account.Tenant, model: uint32(account.Model), class: uint32(class)}).Merge(sum)
			}
		}
	}
	r.checkConcurrentPlans(uses)
	r.result.Tenants = l.listBills(sums, 0)
	if !reflect.DeepEqual(r.result.Tenants, usage.Tenants) {
		r.reportViolation(protocol.ControlGroup, "the bills of usage differ from those of the ledgers")
	}
	return &r.result, nil
}

type shardReplayer struct {
	*replayer
	ShardReplay
	ledger  *ledger.Ledger
	decoder record.Decoder
	uses    []planUse
	// leaseLimit is the latest lease that the control group can have given on the ledger's plans.
	leaseLimit protocol.Time
	// epoch is that of the latest entry.
	epoch protocol.ClusterEpoch
	// hasLostPlans is set while the ledger's plans are of a version that the control log has lost.
	hasLostPlans                         bool
	unverifiedPlans, unverifiedDecisions uint64
}

func (s *shardReplayer) run(ctx context.Context, segments []Segment) (err error) {
	duplicates := startDuplicateCheck(s.replayer, s.Shard)
	defer func() { err = errors.Join(err, duplicates.finish(s.ledger)) }()
	s.ledger.OnEvict = duplicates.addGeneration
	for entries, err := range readSegments(ctx, segments, 2) {
		if err != nil {
			return fmt.Errorf("%s: %w", protocol.GetGroupName(s.Shard.Group()), err)
		}
		for _, next := range entries {
			if err := s.applyEntry(next); err != nil {
				return (&entry{group: s.Shard.Group(), index: next.Index}).wrapError(err)
			}
		}
		s.countSegment()
	}
	if len(segments) > 0 {
		s.LastIndex = segments[len(segments)-1].LastIndex
	}
	hash := sha256.Sum256(codec.Append(nil, s.ledger.Snapshot()))
	s.OpenTickets, s.StateHash = s.ledger.GetOpenTicketCount(), hex.EncodeToString(hash[:])
	return nil
}

// isNextID reports whether a header's ID continues from the ledger's last one, or from the base of a later epoch.
func isNextID(last, next uint64) bool {
	return next == last || next > last && protocol.IsEpochBase(next)
}

func (s *shardReplayer) applyEntry(next wal.Entry) error {
	header, err := s.decoder.Begin(next.Data)
	if err != nil {
		return err
	}
	if header.Time < s.ledger.Time || !isNextID(uint64(s.ledger.LastDecision), uint64(header.LastDecision)) ||
		!isNextID(uint64(s.ledger.LastAssignment), uint64(header.LastAssignment)) {
		s.reportViolation(s.Shard.Group(), "entry %d: header %+v does not follow %+v", next.Index, header, s.ledger.Position)
	}
	if header.LastDecision > s.ledger.LastDecision { // It is the base of an epoch.
		s.epoch = protocol.GetTermEpoch(uint64(header.LastDecision))
	}
	s.ledger.Begin(header)
	for records := s.decoder.NextBatch(); len(records) > 0; records = s.decoder.NextBatch() {
		s.ledger.Prefetch(records)
		for _, applied := range records {
			s.applyRecord(next.Index, applied)
		}
	}
	return s.decoder.Err()
}

func (s *shardReplayer) applyRecord(index uint64, applied record.Record) {
	s.Records++
	err := s.ledger.Apply(applied)
	if err == nil {
		err = s.checkRecord(applied)
	}
	if err != nil {
		s.reportViolation(s.Shard.Group(), "entry %d: %s: %v", index, s.describeRecord(applied), err)
	}
}

// checkRecord counts a record that the ledger accepted, and compares it with the control log.
func (s *shardReplayer) checkRecord(applied record.Record) error {
	switch applied := applied.(type) {
	case *record.Decision:
		if applied.Cause == protocol.CodeNone {
			s.Admitted++
		} else {
			s.Refused++
		}
		return s.checkDecision(applied.Attempt.Tenant)
	case *record.Outcome:
		if applied.Outcome.Cause == protocol.CodeNone {
			s.Completed++
		} else {
			s.Failed++
		}
	case *record.Plans:
		rollback, found := s.rollbacks.findRollback(s.epoch, s.ledger.Time)
		if s.hasLostPlans = found && applied.Version > rollback.lastPlansVersion; s.hasLostPlans {
			s.unverifiedPlans++
			return nil
		}
		s.uses = append(s.uses, planUse{shard: s.Shard, version: applied.Version, first: s.ledger.Time})
		s.leaseLimit = s.versions.getLeaseLimit(applied.Version)
		return s.checkShardPlans(s.Shard, applied, s.ledger.Plans)
	}
	return nil
}

// checkDecision checks that the shard owns the tenant with id, and has a lease on its plans.
func (s *shardReplayer) checkDecision(id protocol.TenantID) error {
	if s.hasLostPlans {
		s.unverifiedDecisions++
		return nil
	}
	latest := s.log.control.catalog
	if tenant := latest.GetTenant(id); tenant == nil || !latest.HasOwner(tenant, s.Shard, catalog.OwnerExpired) {
		// A new tenant without a contract changes no plans.
		if rollback, found := s.rollbacks.findRollback(s.epoch, s.ledger.Time); !found || id <= rollback.lastTenant {
			return fmt.Errorf("tenant %d is not of this shard", id)
		}
		s.unverifiedDecisions++
	}
	if len(s.uses) > 0 {
		s.uses[len(s.uses)-1].last = s.ledger.Time
		if s.ledger.Time > s.leaseLimit {
			return fmt.Errorf(
				"plans version %d is in use after its lease ended at %s",
				s.ledger.PlansVersion,
				formatTime(s.leaseLimit),
			)
		}
	}
	return nil
}

func (s *shardReplayer) describeRecord(described record.Record) string {
	switch described := described.(type) {
	case *record.Decision:
		return "decision " + string(described.ID.AppendText(nil, s.Shard))
	case *record.Credit:
		return "credit of " + string(described.Ticket.AppendText(nil, s.Shard))
	case *record.Outcome:
		return "outcome of " + string(described.Ticket.AppendText(nil, s.Shard))
	default:
		return reflect.TypeOf(described).Elem().Name() + " record"
	}
}
