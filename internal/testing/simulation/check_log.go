package simulation

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// reservationLease is stated here so that a change of the product's constant does not weaken the check.
const reservationLease = 2 * time.Second

// decision is an admission or refusal as the log has it.
type decision struct {
	id        ticketID
	tenant    protocol.TenantID
	requestID string
	// billedModel is the adapter, or else the pool.
	billedModel protocol.ModelID
	bodyHash    uint64
	window      protocol.Window
	cause       protocol.Code
	class       protocol.Class
	worker      protocol.WorkerID // of the current assignment
	outcome     protocol.Outcome
	size        protocol.RequestSize
	// decidedWindow and closedWindow are those of the entries.
	decidedWindow, closedWindow protocol.Window
	// decidedIndex and closedIndex are log positions; closedIndex is 0 while the ticket is open.
	decidedIndex, closedIndex       uint64
	decidedAt, assignedAt, closedAt time.Duration
	// creditedAt is 0 unless a credit, with creditCause, has reversed the bill.
	creditedAt  time.Duration
	creditCause protocol.Code
	// settledAt is 0 unless a record.Delivery has settled the ticket, with settlement.
	settledAt  time.Duration
	settlement record.DeliveryState
	// estimate is what an assured ticket has charged to a token floor, or 0.
	estimate int64
}

type tenantWindow struct {
	tenant protocol.TenantID
	window protocol.Window
}

type windowCounts struct{ offered, assured uint32 }

// audit reads one shard's committed log. It keeps its own counts, and takes the
// contracts from the control log, so it relies on none of the ledger's rules.
type audit struct {
	*history
	shard     protocol.ShardID
	decoder   record.Decoder
	replayed  *ledger.Ledger // only for the comparison with each replica's snapshots
	header    record.Header
	version   uint64 // of the plans in use
	decisions []decision
	openCount int
}

func newAudit(h *history, shard protocol.ShardID) *audit {
	return &audit{history: h, shard: shard, replayed: ledger.New()}
}

func (a *audit) readEntry(entry wal.Entry) {
	header, err := a.decoder.Begin(entry.Data)
	mustSucceed(err)
	if header.Time < a.header.Time {
		a.fail(P6, "the time of shard %d moves back at index %d", a.shard, entry.Index)
	}
	previousTime := a.header.Time
	if a.header = header; header.Time.Window() != previousTime.Window() {
		a.recordGains(previousTime)
	}
	a.replayed.Begin(header)
	for next := a.decoder.Next(); next != nil; next = a.decoder.Next() {
		switch next := next.(type) {
		case *record.Plans:
			a.version = next.Version
			a.recordGains(header.Time)
		case *record.Decision:
			a.readDecision(entry.Index, next)
		case *record.Assign:
			a.decisions[next.Ticket-1].worker, a.decisions[next.Ticket-1].assignedAt = next.Worker, *a.now
		case *record.Unassign:
			a.decisions[next.Ticket-1].worker = 0
		case *record.Outcome:
			closed := &a.decisions[next.Ticket-1]
			if closed.closedIndex != 0 || closed.cause != protocol.CodeNone {
				a.fail(P4, "ticket %d-%d has a second outcome", a.shard, next.Ticket)
			}
			closed.outcome = next.Outcome
			closed.closedIndex = entry.Index
			closed.closedAt, closed.closedWindow = *a.now, header.Time.Window()
			a.openCount--
			if closed.estimate != 0 {
				a.settleTokens(closed)
			}
		case *record.Delivery:
			a.readDelivery(next)
		case *record.Credit:
			a.readCredit(next)
		}
		if err := a.replayed.Apply(next); err != nil {
			a.fail(P6, "a replay of shard %d voids %T%+v: %v", a.shard, next, next, err)
		}
	}
	mustSucceed(a.decoder.Err())
}

// listDecisions returns the decisions of all shards, in the order of their commits.
func (h *history) listDecisions() (decisions []*decision) {
	for _, log := range h.audits {
		for index := range log.decisions {
			decisions = append(decisions, &log.decisions[index])
		}
	}
	slices.SortStableFunc(decisions, func(a, b *decision) int { return cmp.Compare(a.decidedAt, b.decidedAt) })
	return decisions
}

// isClosedBefore reports whether the ticket's outcome was committed before a later decision.
func (d *decision) isClosedBefore(later *decision) bool {
	if d.id.shard == later.id.shard {
		return d.closedIndex <= later.decidedIndex
	}
	return d.closedAt < later.decidedAt
}

// findLastCatalog returns the last committed catalog that has a version of the plans.
func (h *history) findLastCatalog(plansVersion uint64) *catalog.Catalog {
	return h.catalogs[sort.Search(len(h.catalogs), func(index int) bool {
		return h.catalogs[index].PlansVersion > plansVersion
	})-1].Catalog
}

func (a *audit) readDecision(index uint64, logged *record.Decision) {
	sent := &logged.Attempt
	key, source := tenantWindow{sent.Tenant, sent.Arrival.Window()}, a.findLastCatalog(a.version)
	a.checkLimits(logged)
	a.decisions = append(
		a.decisions,
		decision{id: ticketID{a.shard, logged.ID},
			tenant: sent.Tenant, requestID: string(sent.RequestID), bodyHash: sent.BodyHash,
			billedModel: cmp.Or(sent.Adapter, sent.Model), size: sent.Size, decidedWindow: a.header.Time.Window(),
			window: key.window, cause: logged.Cause, class: logged.Class, decidedIndex: index, decidedAt: *a.now},
	)
	if logged.Cause == protocol.CodeNone {
		a.openCount++
	}
	if logged.Cause == protocol.CodeRequestIDConflict || logged.Cause == protocol.CodeRequestIDExpired {
		return
	}
	if owner := a.findDecidingOwner(sent.Tenant); owner.Shard != a.shard {
		a.fail(P3, "decision %d-%d is of tenant %d, whose owner is %+v", a.shard, logged.ID, sent.Tenant, owner)
	}
	if age := a.header.Time.Sub(source.Time); age > reservationLease {
		a.fail(P3, "decision %d-%d uses reservations whose lease ended %v before", a.shard, logged.ID, age-reservationLease)
	}
	counts := a.counts[key]
	contract := source.Plans.FindPlan(key.window).FindContract(sent.Tenant, sent.Model)
	isCovered := contract != nil && sent.Size.BodyBytes <= maxRequestBytes
	if isCovered && contract.IsTokenFloor() {
		a.decisions[len(a.decisions)-1].estimate = a.checkTokenDecision(logged, contract)
		return
	}
	isInFloor := isCovered && counts.offered < contract.FloorRPS
	isReserved := isInFloor && counts.assured < contract.ReservedRPS
	isAssured := logged.Cause == protocol.CodeNone && logged.Class == protocol.Assured
	switch {
	case isReserved && !isAssured:
		a.fail(P1, "decision %d-%d denies an in-floor request: %+v of %+v", a.shard, logged.ID, counts, contract)
	case isAssured && !isReserved:
		a.fail(P3, "decision %d-%d exceeds the reservation: %+v of %+v", a.shard, logged.ID, counts, contract)
	case (isInFloor && !isReserved) != (logged.Cause == protocol.CodeCapacityShortfall):
		a.fail(P2, "decision %d-%d has cause %q: %+v of %+v", a.shard, logged.ID, logged.Cause, counts, contract)
	case !isAssured && logged.Cause == protocol.CodeNone && a.isShortfallSince(a.header.Time.Add(-reservationLease)):
		a.fail(P2, "decision %d-%d admits a best-effort request more than 2 s into a shortfall", a.shard, logged.ID)
	}
	if isAssured {
		counts.assured++
	}
	if isCovered {
		counts.offered++
	}
	a.counts[key] = counts
}

// isShortfallSince reports whether every catalog from that time on has a shortfall.
func (h *history) isShortfallSince(since protocol.Time) bool {
	for _, committed := range slices.Backward(h.catalogs) {
		if model := committed.GetModel(1); model == nil || model.GetShortfallRPS() == 0 {
			return false
		} else if committed.Time < since {
			break
		}
	}
	return true
}

// isCovered reports whether capacity has covered floorSum in every catalog of the two leases before now.
func (h *history) isCovered(floorSum uint64, now protocol.Time) bool {
	for _, committed := range slices.Backward(h.catalogs) {
		if model := committed.GetModel(1); model == nil || model.LiveCapacityRPS < floorSum {
			return false
		} else if now.Sub(committed.Time) > 2*reservationLease {
			break
		}
	}
	return true
}

// checkCatalog checks each control log position against the one before it.
func (h *history) checkCatalog(previous, current *catalog.Catalog) {
	var capacity uint64
	for listed := range current.Workers.All() {
		if listed.CountsAsCapacity() {
			capacity += uint64(listed.CapacityRPS)
		}
	}
	if model := current.GetModel(1); model != nil && model.LiveCapacityRPS != capacity {
		h.fail(
			P2,
			"catalog %d reports a capacity of %d, but its workers sum to %d",
			current.Version,
			model.LiveCapacityRPS,
			capacity,
		)
	}
	isHeld := slices.ContainsFunc(
		current.PendingDecreases,
		func(decrease catalog.PendingDecrease) bool { return decrease.Reserved != catalog.Rates{} },
	)
	if latest := current.Plans.GetLatest(); latest.From != previous.Plans.GetLatest().From &&
		latest.From.Start().Sub(current.Time) > 2*time.Second {
		h.fail(
			P1,
			"catalog %d has a contract change that takes effect %v after its commit",
			current.Version,
			latest.From.Start().Sub(current.Time),
		)
	}
	oldest := max(current.Plans.FindIndex(current.Time.Add(-protocol.MaxAttemptAge).Window()), 0)
	for _, plan := range current.Plans[oldest:] {
		floorSum, isIncrease := sumFloors(&plan), false
		for _, contract := range plan.Contracts {
			floor, reserved := uint64(contract.GetFloorRate()), uint64(contract.GetReservedRate())
			share := floor * min(capacity, floorSum) / floorSum
			minShare := share
			if h.scenario.HasTokenFloors && capacity < floorSum { // The sum in each unit is rounded down too.
				minShare = max(share, 1) - 1
			}
			if reserved > min(share+1, floor) || reserved < minShare && !isHeld {
				h.fail(
					P2,
					"catalog %d reserves %+v, with capacity %d for floors of %d",
					current.Version,
					contract,
					capacity,
					floorSum,
				)
			}
			if reserved < floor && plan.From == current.Plans.FindPlan(current.Time.Window()).From &&
				h.isCovered(floorSum, current.Time) {
				h.fail(P1, "catalog %d has not reserved %+v, which began in window %d", current.Version, contract, plan.From)
			}
			before := previous.Plans.FindPlan(plan.From).FindContract(contract.Tenant, contract.Model)
			isIncrease = isIncrease || reserved > 0 && (before == nil || reserved > uint64(before.GetReservedRate()))
		}
		var total uint64
		for _, shard := range h.audits {
			usable := shard.sumReservations(&plan)
			if isIncrease && shard.header.LeaseUntil >= current.Time {
				usable = max(usable, shard.sumReservations(h.findLastCatalog(shard.version).Plans.FindPlan(plan.From)))
			}
			total += usable
		}
		if total > capacity*tokensPerRequest {
			h.fail(
				P3,
				"under catalog %d the shards may use %d tokens/s of a capacity of %d requests/s from window %d",
				current.Version,
				total,
				capacity,
				plan.From,
			)
		}
	}
}

func sumFloors(plan *catalog.Plan) (sum uint64) {
	for _, contract := range plan.Contracts {
		sum += uint64(contract.FloorRPS + contract.FloorTokens/tokensPerRequest)
	}
	return sum
}

// sumReservations returns tokens a second.
func (a *audit) sumReservations(plan *catalog.Plan) (sum uint64) {
	for _, contract := range plan.Contracts {
		if a.findDecidingOwner(contract.Tenant).Shard == a.shard {
			sum += uint64(contract.ReservedRPS*tokensPerRequest + contract.ReservedTokens)
		}
	}
	return sum
}

// checkDurability checks, as a client gets an answer, that a majority's disks have it.
func (s *simulation) checkDurability(answered *attempt) {
	id, log := answered.Status.Decision, s.history.audits[answered.Shard]
	if id == 0 {
		return
	} else if int(id) > len(log.decisions) {
		s.history.fail(P6, "%v gets decision %d, which is not committed", answered, id)
	}
	index, group := log.decisions[id-1].decidedIndex, answered.Shard.Group()
	if answered.Status.State == protocol.StateClosed {
		index = log.decisions[id-1].closedIndex
		if index == 0 {
			s.history.fail(P6, "%v gets an outcome of ticket %d, which is open", answered, id)
		}
	}
	copyCount := 0
	for _, directories := range s.directories {
		if stored := directories[group]; stored != nil &&
			(index <= stored.lostThrough || stored.contains(index, s.history.entries[group][index-1].Term)) {
			copyCount++
		}
	}
	if copyCount <= s.VoterCount/2 {
		s.history.fail(P6, "%v is answered while index %d is on %d of %d disks", answered, index, copyCount, s.VoterCount)
	}
}
