package audit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// A window's decisions are logged from decisionLead before it until decisionDelay after it.
const (
	decisionLead  = protocol.Time(protocol.MaxAttemptLead / time.Microsecond)
	decisionDelay = protocol.Time((protocol.MaxAttemptAge + 2*time.Second) / time.Microsecond)
)

// Totals is a sum of bills less a sum of credits. It is negative if a range has a credit but not its bill.
type Totals struct {
	BilledRequests   int64 `json:"billed_requests"`
	PromptTokens     int64 `json:"prompt_tokens"`
	CompletionTokens int64 `json:"completion_tokens"`
	// EstimatedRequests is the part of BilledRequests whose token counts are lower bounds.
	EstimatedRequests int64 `json:"estimated_requests,omitzero"`
	CreditedRequests  int64 `json:"credited_requests"`
	// CachedTokens is a part of PromptTokens.
	CachedTokens int64 `json:"cached_tokens"`
}

func (t *Totals) add(other Totals) {
	t.BilledRequests += other.BilledRequests
	t.PromptTokens += other.PromptTokens
	t.CompletionTokens += other.CompletionTokens
	t.CachedTokens += other.CachedTokens
	t.EstimatedRequests += other.EstimatedRequests
	t.CreditedRequests += other.CreditedRequests
}

// convertUsage reads each field of sum as two's complement, which it is after a Reverse without its Add.
func convertUsage(sum *protocol.Usage) Totals {
	return Totals{int64(sum.Requests), int64(sum.PromptTokens), int64(sum.CompletionTokens),
		int64(sum.EstimatedRequests), int64(sum.CreditedRequests), int64(sum.CachedTokens)}
}

// Period is the range of a query. A missing bound is nil.
type Period struct {
	From *time.Time `json:"from"`
	To   *time.Time `json:"to"`
	// Final is set if no ticket in the range is open, and every log that was read from a directory extends past it.
	// It is never set together with LostData, or for a To that is over decisionDelay ahead of cluster time.
	Final       bool  `json:"final"`
	OpenTickets int64 `json:"open_tickets"`
	// LostData is set if a restore may have lost decisions or outcomes of the range.
	LostData bool `json:"lost_data,omitzero"`
}

// Usage is the bills of the tickets, and the credits, whose windows start in a range.
type Usage struct {
	Period
	Tenants []TenantUsage `json:"tenants"` // by name
	isByKey bool
}

// TenantUsage is one tenant's bill.
type TenantUsage struct {
	Name string `json:"name"`
	Totals
	Rows []UsageRow `json:"rows"`
}

// UsageRow is the part of a bill for one model and class.
type UsageRow struct {
	Model string `json:"model"`
	Class string `json:"class"`
	// KeyID is set with Query.ByKey, except for credits, whose records have no API key.
	KeyID protocol.KeyID `json:"key_id,omitzero"`
	Totals
}

// billKey has no padding, which makes it a faster map key.
type billKey struct {
	tenant       protocol.TenantID
	model, class uint32
	apiKey       protocol.KeyID
}

type bills map[billKey]*protocol.Usage

func (b bills) getOrCreate(key billKey) *protocol.Usage {
	usage := b[key]
	if usage == nil {
		usage = new(protocol.Usage)
		b[key] = usage
	}
	return usage
}

// isRangeFinal reports whether the bills of a range that ends at to can no longer change. They were read from logs
// that have every entry before now.
func isRangeFinal(to, now protocol.Time, openCount int64, hasLostData bool) bool {
	return now > to+decisionDelay && openCount == 0 && !hasLostData
}

// hasLostData reports whether a restore may have lost a ticket of the range of selected, or its outcome. A ticket that
// was open at the backup gets a second outcome after the restore.
func (h *controlHistory) hasLostData(selected *filter, lastOutcomeTime protocol.Time) bool {
	return h.hasLossBetween(selected.from-decisionLead, max(selected.to+decisionDelay, lastOutcomeTime))
}

func (s *scan) describePeriod(ctx context.Context, query Query, openCount int64) (Period, error) {
	lostData := s.log.control.hasLostData(&s.filter, s.lastOutcomeTime)
	if !lostData {
		if err := s.log.checkHiddenRestore(&s.filter, s.shards); err != nil {
			return Period{}, err
		}
	}
	// Cluster time can lag UTC, and a control log that ends early can lack a shard, or a tenant's move to one.
	period := Period{OpenTickets: openCount, LostData: lostData}
	period.Final = isRangeFinal(s.to, s.log.control.lastTime, openCount, lostData)
	for _, shard := range s.shards {
		if segments := s.log.shards[shard]; period.Final && mayContinue(segments) {
			end, err := readEndTime(ctx, segments)
			if err != nil {
				return period, err
			}
			period.Final = isRangeFinal(s.to, end, openCount, lostData)
		}
	}
	if !query.From.IsZero() {
		period.From = new(query.From.UTC())
	}
	if !query.To.IsZero() {
		period.To = new(query.To.UTC())
	}
	return period, nil
}

func mayContinue(segments []Segment) bool {
	return len(segments) > 0 && segments[len(segments)-1].MayContinue
}

// readEndTime returns the time of the last entry of segments, or minTime if they have none.
func readEndTime(ctx context.Context, segments []Segment) (protocol.Time, error) {
	for _, segment := range slices.Backward(segments) {
		entries, err := segment.Read(ctx)
		if err != nil {
			return minTime, err
		}
		if len(entries) > 0 {
			header, err := new(record.Decoder).Begin(entries[len(entries)-1].Data)
			return header.Time, err
		}
	}
	return minTime, nil
}

// visitWindows calls visit, in order, for the decisions and outcomes of the selected windows.
// After the last possible decision it reads on while a selected ticket is
// open or needsMore says so. It returns the count of selected tickets that are still open.
func (s *scan) visitWindows(
	ctx context.Context,
	visit func(*event, *entry),
	needsMore func(now protocol.Time) bool,
) (openCount int64, err error) {
	for decoded, err := range s.readChunks(ctx) {
		if err != nil {
			return 0, err
		}
		for position := range decoded.events {
			next := &decoded.events[position]
			switch next.kind {
			case eventDropped, eventRare:
				continue
			case eventAdmit:
				openCount++
			case eventOutcome:
				openCount--
				s.lastOutcomeTime = max(s.lastOutcomeTime, decoded.entries[next.entry].header.Time)
			default:
			}
			visit(next, &decoded.entries[next.entry])
		}
		for position := 0; s.onEntry != nil && position < len(decoded.entries); position++ {
			s.onEntry(&decoded.entries[position])
		}
		now := decoded.entries[len(decoded.entries)-1].header.Time
		decoded.release()
		if !needsMore(now) && now > s.to+decisionDelay && openCount == 0 {
			return 0, nil
		}
	}
	return openCount, s.checkOpenTickets()
}

// ComputeUsage returns the bills of the selected tenants.
func (l *Log) ComputeUsage(ctx context.Context, query Query) (*Usage, error) {
	billing := *l
	billing.needsOnlyLatestCatalog, billing.usesRollups = true, true
	s, err := billing.newScan(ctx, query, decisionLead)
	if err != nil {
		return nil, err
	}
	sums, openCount, err := s.sumRollups(ctx, query.ByKey)
	if err != nil {
		return nil, err
	}
	period, err := s.describePeriod(ctx, query, openCount)
	return &Usage{period, l.listBills(sums, s.tenant), query.ByKey}, err
}

// ScanUsage is ComputeUsage without Query.ByKey. It reads each entry once, and no rollup.
func (l *Log) ScanUsage(ctx context.Context, query Query) (*Usage, error) {
	billing := *l
	billing.needsOnlyLatestCatalog = true
	s, err := billing.newScan(ctx, query, decisionLead)
	if err != nil {
		return nil, err
	}
	sums := bills{}
	openCount, err := s.visitWindows(ctx, func(next *event, _ *entry) {
		key := billKey{tenant: next.tenant, model: uint32(next.model), class: uint32(next.class)}
		switch next.kind {
		case eventOutcome:
			sums.getOrCreate(key).Add(&next.outcome)
		case eventCredit:
			sums.getOrCreate(key).Reverse(&next.outcome)
		default:
		}
	}, func(protocol.Time) bool { return false })
	if err != nil {
		return nil, err
	}
	period, err := s.describePeriod(ctx, query, openCount)
	return &Usage{period, l.listBills(sums, s.tenant), false}, err
}

// mergeRows sums adjacent rows of one model name, class and key. An adapter gets a new ID when its definition changes.
func mergeRows(rows []UsageRow) []UsageRow {
	merged := rows[:0]
	for _, row := range rows {
		if last := len(merged) - 1; last >= 0 && merged[last].Model == row.Model && merged[last].Class == row.Class &&
			merged[last].KeyID == row.KeyID {
			merged[last].add(row.Totals)
		} else {
			merged = append(merged, row)
		}
	}
	return merged
}

// listBills names the bills, and adds an empty one for each selected tenant that has none.
func (l *Log) listBills(sums bills, selected protocol.TenantID) []TenantUsage {
	rows := map[protocol.TenantID][]UsageRow{}
	for tenant := range l.control.catalog.Tenants.All() {
		if selected == tenant.ID || selected == 0 && !tenant.Deleted {
			rows[tenant.ID] = []UsageRow{}
		}
	}
	for key, sum := range sums {
		if *sum != (protocol.Usage{}) {
			rows[key.tenant] = append(rows[key.tenant], UsageRow{l.control.getModelName(protocol.ModelID(key.model)),
				protocol.Class(key.class).String(), key.apiKey, convertUsage(sum)})
		}
	}
	tenants := make([]TenantUsage, 0, len(rows))
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		bill := TenantUsage{Name: l.control.getTenantName(id), Rows: rows[id]}
		slices.SortFunc(
			bill.Rows,
			func(a, b UsageRow) int {
				return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Class, b.Class), cmp.Compare(a.KeyID, b.KeyID))
			},
		)
		bill.Rows = mergeRows(bill.Rows)
		for _, row := range bill.Rows {
			bill.add(row.Totals)
		}
		tenants = append(tenants, bill)
	}
	slices.SortStableFunc(tenants, func(a, b TenantUsage) int { return cmp.Compare(a.Name, b.Name) })
	return tenants
}
