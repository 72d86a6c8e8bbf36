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
)

// Activity is the body of GET /v1/activity?windows=N: the shard leaders' live counts. They are volatile;
// bills and reports come from the audit log.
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
	Latency   map[string][]uint64 `json:"latency"`
	Contracts []ContractActivity  `json:"contracts"`
}

// ContractActivity is a contract's windows with at least one request.
type ContractActivity struct {
	Tenant string `json:"tenant"`
	Model  string `json:"model"`
	// Windows holds rows of window, offered, assured, best-effort, floor missed, deadline missed, and
	// the mean and the maximum latency of completed assured requests in microseconds.
	Windows [][8]uint64 `json:"windows"`
}

// maxActivityWindows leaves out the open window, and the oldest one, which the next window overwrites.
const maxActivityWindows = stats.WindowCount - 2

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
	current, last := s.node.GetCatalog(), s.node.Now().Window()-1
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
		if leader := current.GetMember(
			s.node.GetLeader(shard.ID.Group()),
		); leader != nil &&
			leader.ID != s.node.GetMemberID() {
			remoteLeaders[leader] = append(remoteLeaders[leader], int(shard.ID))
		} else if counts := s.node.GetShardStats(
			shard.ID,
		); leader != nil &&
			counts != nil {
			entry := buildShardActivity(current, counts, activity.FirstWindow, last)
			entry.ID, entry.Leader, entry.Time = int(shard.ID), leader.Name, s.node.Now().UTC()
			activity.Shards = append(activity.Shards, entry)
		}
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

func buildShardActivity(current *catalog.Catalog, counts *stats.Shard, first, last protocol.Window) ShardActivity {
	activity := ShardActivity{
		Overrides: map[string]uint64{},
		Latency:   map[string][]uint64{},
		Contracts: []ContractActivity{},
		Totals: map[string]uint64{
			"refused":  sumCounts(counts.Refused[:]) + sumCounts(counts.Shed[:]),
			"failed":   sumCounts(counts.Outcomes[:]) - counts.Outcomes[protocol.CodeNone],
			"proposed": counts.Proposed,
		},
	}
	for class, count := range counts.Admitted {
		name := protocol.Class(class).String()
		activity.Totals[name], activity.Latency[name] = count, counts.Latency[class].Buckets[:]
	}
	for reason := protocol.OverrideNone + 1; reason < protocol.OverrideCount; reason++ {
		activity.Overrides[reason.String()] = counts.Overrides[reason]
	}
	plan := current.Plans.At(last)
	for index := range counts.Accounts {
		account := &counts.Accounts[index]
		if plan.FindContract(account.Tenant, account.Model) == nil {
			continue
		}
		contract := ContractActivity{
			Tenant: current.GetTenant(account.Tenant).Name,
			Model:  current.GetModel(account.Model).Name,
		}
		for _, row := range account.Windows {
			if row.Window >= first && row.Window <= last {
				contract.Windows = append(
					contract.Windows,
					[8]uint64{
						uint64(row.Window),
						row.Offered,
						row.Assured,
						row.BestEffort,
						row.FloorMissed,
						row.DeadlineMissed,
						uint64(row.LatencySum.Microseconds()) / max(row.Completed, 1),
						uint64(row.LatencyMax.Microseconds()),
					},
				)
			}
		}
		if len(contract.Windows) > 0 {
			activity.Contracts = append(activity.Contracts, contract)
		}
	}
	return activity
}

// GetActivity returns the live counts of the last windowCount complete windows.
func (c *Client) GetActivity(ctx context.Context, windowCount int) (*Activity, error) {
	result := new(Activity)
	return result, c.sendWithRetries(
		ctx,
		apiCall{method: http.MethodGet, path: fmt.Sprintf("/v1/activity?windows=%d", windowCount), result: result},
	)
}
