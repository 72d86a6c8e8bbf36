package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Activity is the body of GET /v1/activity?windows=N: the shard leaders' live counts. Parameters tenant=NAME
// limit it to the contracts of those tenants. The counts are volatile; bills and reports come from the audit log.
type Activity struct {
	// FirstWindow and LastWindow bound the complete windows that the contracts' counts cover.
	FirstWindow protocol.Window `json:"first_window"`
	LastWindow  protocol.Window `json:"last_window"`
	// LatencyBoundsMS holds the upper bound of each latency bucket.
	LatencyBoundsMS []float64 `json:"latency_bounds_ms"`
	// Shards omits each shard whose leader did not answer.
	Shards []ShardActivity `json:"shards"`
}

// ShardActivity is one shard's counts. Totals, Overrides and Latency count from the start of the
// process of Leader, so only two samples from one process can be subtracted.
type ShardActivity struct {
	ID        int               `json:"id"`
	Leader    string            `json:"leader"`
	Time      time.Time         `json:"time"`
	Totals    map[string]uint64 `json:"totals"`
	Overrides map[string]uint64 `json:"overrides"`
	// Latency holds the bucket counts of completed requests, by class.
	Latency map[string][]uint64 `json:"latency"`
	// MinuteLatency holds those of both classes in the last minute.
	MinuteLatency []uint64 `json:"minute_latency"`
	// Refused counts the refused and shed requests that arrived in each window from RefusedFrom on. Totals has
	// them when they are logged, which after an outage is all at once.
	Refused     []uint64        `json:"refused"`
	RefusedFrom protocol.Window `json:"refused_from"`
	// Gaps holds the first and the last window of each range in which counts are missing.
	Gaps      [][2]protocol.Window `json:"gaps"`
	Contracts []ContractActivity   `json:"contracts"`
}

// ContractActivity is a contract's windows with at least one request.
type ContractActivity struct {
	Tenant string `json:"tenant"`
	Model  string `json:"model"`
	// Windows holds rows of: the window; offered, assured, best-effort and floor missed, of the requests that arrived
	// in it; deadline missed, and mean and maximum latency in microseconds, of the assured ones that ended in it;
	// the floor and the reservation; the count of those that ended, and their shortest deadline in microseconds;
	// 1 if offered is inexact; and the prompt, cached, completion and weighted tokens of the assured ones that ended.
	// The floor and the reservation are in the contract's unit. A moved tenant has rows on several shards.
	Windows [][17]uint64 `json:"windows"`
}

// maxActivityWindows leaves a margin to stats.WindowCount for stats.CountingLag and the guards' clocks.
const maxActivityWindows = 120

// getActivity gathers the counts of every shard's leader.
func (s *server) getActivity(ctx context.Context, r *request) (any, error) {
	windowCount, err := strconv.Atoi(r.URL.Query().Get("windows"))
	if err != nil || windowCount < 1 || windowCount > maxActivityWindows {
		return nil, &Error{
			http.StatusBadRequest,
			fmt.Sprintf("the query parameter windows must be 1 to %d", maxActivityWindows),
		}
	}
	if !s.node.IsCatalogFresh() {
		return nil, newRetryError("this guard has no contact with a majority")
	}
	current, now := s.node.GetCatalog(), s.node.Now().Window()
	last := now - stats.CountingLag
	activity := &Activity{
		FirstWindow: last - protocol.Window(windowCount) + 1,
		LastWindow:  last,
		Shards:      []ShardActivity{},
	}
	isForwarded := r.Header.Get(forwardedHeader) != ""
	if isForwarded {
		// The answering guard's window may have ended in the meantime.
		activity.FirstWindow--
	}
	for bucket := range len(stats.Histogram{}.Buckets) {
		activity.LatencyBoundsMS = append(activity.LatencyBoundsMS, stats.GetUpperBound(bucket).Seconds()*1000)
	}
	remoteLeaders := map[*catalog.Member][]int{}
	for _, shard := range current.Shards {
		leader := current.GetMember(s.node.GetLeader(shard.ID.Group()))
		if leader == nil {
			continue
		}
		if leader.ID != s.node.GetMemberID() {
			remoteLeaders[leader] = append(remoteLeaders[leader], int(shard.ID))
			continue
		}
		contracts := selectContracts(current, shard.ID, r.URL.Query()["tenant"])
		s.node.ReadShardStats(shard.ID, func(counts *stats.Collector, state *ledger.Ledger) {
			entry := buildShardActivity(counts)
			entry.ID = int(shard.ID)
			entry.Leader = leader.Name
			entry.Time = s.node.Now().UTC()
			entry.MinuteLatency = counts.GetMinuteLatency(now).Buckets[:]
			entry.Refused, entry.RefusedFrom = counts.ListRefusals(activity.FirstWindow, last), activity.FirstWindow
			for _, gap := range counts.ListGaps(current.Gateways, activity.FirstWindow, now) {
				entry.Gaps = append(entry.Gaps, [2]protocol.Window{gap.First, gap.Last})
			}
			for _, contract := range contracts {
				entry.addContract(
					current,
					&contract,
					counts.ListWindows(state, contract.Tenant, contract.Model, activity.FirstWindow, last),
				)
			}
			activity.Shards = append(activity.Shards, entry)
		})
	}
	if isForwarded {
		return activity, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for leader, shardIDs := range remoteLeaders {
		calls.Go(func() {
			var remote Activity
			if s.peers.send(
				ctx,
				"https://"+leader.AdminAddress,
				r.token,
				apiCall{method: http.MethodGet, path: r.URL.RequestURI(), result: &remote},
			) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			activity.LastWindow = min(activity.LastWindow, remote.LastWindow)
			activity.Shards = append(activity.Shards, slices.DeleteFunc(remote.Shards, func(shard ShardActivity) bool {
				return !slices.Contains(shardIDs, shard.ID)
			})...)
		})
	}
	calls.Wait()
	return activity, nil
}

func sumCounts(counts []uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// selectContracts returns the shard's contracts in force, of tenantNames unless that is empty.
func selectContracts(current *catalog.Catalog, shard protocol.ShardID, tenantNames []string) []catalog.Contract {
	contracts := slices.Clone(current.Plans.FindPlan(current.Time.Window()).Contracts)
	return slices.DeleteFunc(contracts, func(contract catalog.Contract) bool {
		tenant := current.GetTenant(contract.Tenant)
		return !current.HasOwner(tenant, shard, catalog.OwnerExpired) || tenant.Deleted ||
			len(tenantNames) > 0 && !slices.Contains(tenantNames, tenant.Name)
	})
}

func buildShardActivity(collector *stats.Collector) ShardActivity {
	counts := collector.SumRequests()
	activity := ShardActivity{
		Gaps:      [][2]protocol.Window{},
		Overrides: map[string]uint64{},
		Latency:   map[string][]uint64{},
		Contracts: []ContractActivity{},
		Totals: map[string]uint64{
			"refused":  sumCounts(counts.Refused[:]) + sumCounts(counts.Shed[:]),
			"failed":   sumCounts(counts.Outcomes[:]) - counts.Outcomes[protocol.CodeNone],
			"proposed": collector.Proposed,
		},
	}
	for class, count := range counts.Admitted {
		name := protocol.Class(class).String()
		activity.Totals[name] = count
		activity.Latency[name] = slices.Clone(counts.Latency[class].Buckets[:])
	}
	for reason := protocol.OverrideNone + 1; reason < protocol.OverrideCount; reason++ {
		activity.Overrides[reason.String()] = collector.Overrides[reason]
	}
	return activity
}

func (a *ShardActivity) addContract(current *catalog.Catalog, contract *catalog.Contract, windows []stats.Window) {
	if len(windows) == 0 {
		return
	}
	added := ContractActivity{
		Tenant: current.GetTenant(contract.Tenant).Name,
		Model:  current.GetModel(contract.Model).Name,
	}
	for _, row := range windows {
		var inexactFlag uint64
		if row.HasUnconfirmed || row.HasUnknownModel {
			inexactFlag = 1
		}
		added.Windows = append(added.Windows, [17]uint64{
			uint64(row.Window), row.Offered, row.Assured, row.BestEffort, row.FloorMissed,
			row.DeadlineMissed, uint64(row.GetMeanLatency().Microseconds()), uint64(row.LatencyMax.Microseconds()),
			uint64(row.Floor), uint64(row.Reserved), row.Ended, uint64(row.Deadline.Microseconds()), inexactFlag,
			row.Tokens.PromptTokens, row.Tokens.CachedTokens, row.Tokens.CompletionTokens, uint64(row.Tokens.WeightedTokens),
		})
	}
	a.Contracts = append(a.Contracts, added)
}
