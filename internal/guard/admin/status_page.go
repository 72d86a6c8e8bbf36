package admin

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const (
	pageSize = 10
	// maxPageNodes is the count of workers, and of gateways, in a paged status. Those that are not live come first.
	maxPageNodes = 50
	// contractBestEffort is the State of a page's row for a tenant without a contract.
	contractBestEffort = "best-effort"
)

// StatusPage describes the lists that GET /v1/status?page=N&search=TEXT&order=ORDER&tenant=NAME&model=NAME shortens.
// Status.Contracts is then one page, which with a search includes tenants without a contract.
type StatusPage struct {
	// Index is the query's page, or the last one if that is earlier.
	Index       int `json:"index"`
	Size        int `json:"size"`
	MatchCount  int `json:"match_count"`
	TenantCount int `json:"tenant_count"`
	// Selected is the row of the query's tenant and model, on any page.
	Selected *ContractStatus `json:"selected"`
	// LastMinute sums all contracts' counts. It is null if there are contracts, and no counts of any.
	LastMinute *WindowCounts `json:"last_minute"`
	Incomplete bool          `json:"incomplete"`
	// The states count all nodes.
	WorkerStates  map[string]int `json:"worker_states"`
	GatewayStates map[string]int `json:"gateway_states"`
}

func (c *ContractStatus) getMinuteCounts() WindowCounts {
	if c.LastMinute == nil {
		return WindowCounts{}
	}
	return c.LastMinute.WindowCounts
}

// compareFlags orders true first.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// contractOrders has a comparison for each value of the query parameter order.
var contractOrders = map[string]func(a, b *ContractStatus) int{
	"problems": func(a, b *ContractStatus) int {
		return cmp.Or(
			cmp.Compare(b.getMinuteCounts().FloorMissed, a.getMinuteCounts().FloorMissed),
			cmp.Compare(b.getMinuteCounts().DeadlineMissed, a.getMinuteCounts().DeadlineMissed),
			compareFlags(a.State == "shortfall", b.State == "shortfall"),
			compareFlags(a.Warning != "", b.Warning != ""),
			cmp.Compare(b.FloorRPS+b.FloorTokens, a.FloorRPS+a.FloorTokens),
		)
	},
	"offered": func(a, b *ContractStatus) int {
		return cmp.Compare(b.getMinuteCounts().Offered, a.getMinuteCounts().Offered)
	},
	"name": func(a, b *ContractStatus) int { return compareNaturally(a.Tenant, b.Tenant) },
}

// compareNaturally orders names by their text, and then by the number that ends them.
func compareNaturally(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), compareNames(a, b))
}

// selectPage returns a copy of status whose size does not grow with the tenants, contracts, workers or gateways.
func selectPage(status *Status, query url.Values) (*Status, error) {
	index, err := strconv.Atoi(query.Get("page"))
	if err != nil || index < 0 {
		return nil, &Error{http.StatusBadRequest, "the query parameter page must be 0 or more"}
	}
	compare := contractOrders[cmp.Or(query.Get("order"), "problems")]
	if compare == nil {
		return nil, &Error{http.StatusBadRequest, "the query parameter order must be problems, offered or name"}
	}
	matches := findRows(status, normalizeName(strings.TrimSpace(query.Get("search"))))
	slices.SortStableFunc(matches, compare)
	page := &StatusPage{Index: min(index, max(len(matches)-1, 0)/pageSize), Size: pageSize, MatchCount: len(matches),
		TenantCount: len(status.Tenants), Selected: findRow(status, query.Get("tenant"), query.Get("model"))}
	page.LastMinute, page.Incomplete = sumLastMinute(status)
	paged := *status
	paged.GuardCapacities = nil
	paged.Page, paged.Tenants, paged.Placements, paged.Contracts = page, nil, nil, []ContractStatus{}
	for _, row := range matches[page.Index*pageSize : min((page.Index+1)*pageSize, len(matches))] {
		paged.Contracts = append(paged.Contracts, *row)
	}
	paged.Workers, page.WorkerStates = selectNodes(
		status.Workers,
		func(worker WorkerStatus) string { return worker.State },
	)
	paged.Gateways, page.GatewayStates = selectNodes(status.Gateways, func(node NodeHealth) string { return node.State })
	return &paged, nil
}

// normalizeName returns the same text for names that differ only in case or in the encoding of accents.
func normalizeName(name string) string { return norm.NFC.String(strings.ToLower(name)) }

// findRows returns the contracts that contain search, which is normalized, and unless it is empty the other tenants.
func findRows(status *Status, search string) (rows []*ContractStatus) {
	hasRow := map[string]bool{}
	for index := range status.Contracts {
		contract := &status.Contracts[index]
		if search == "" || strings.Contains(normalizeName(contract.Tenant+" "+contract.Model), search) {
			rows, hasRow[contract.Tenant] = append(rows, contract), true
		}
	}
	for _, tenant := range status.Tenants {
		if search != "" && !hasRow[tenant] && strings.Contains(normalizeName(tenant), search) {
			rows = append(rows, &ContractStatus{Tenant: tenant, State: contractBestEffort})
		}
	}
	return rows
}

// findRow returns nil if there is no such contract or, without a model, no such tenant.
func findRow(status *Status, tenant, model string) *ContractStatus {
	for index := range status.Contracts {
		if contract := &status.Contracts[index]; contract.Tenant == tenant && (contract.Model == model || model == "") {
			return contract
		}
	}
	if model == "" && slices.Contains(status.Tenants, tenant) {
		return &ContractStatus{Tenant: tenant, State: contractBestEffort}
	}
	return nil
}

func sumLastMinute(status *Status) (sum *WindowCounts, isIncomplete bool) {
	if len(status.Contracts) == 0 {
		return new(WindowCounts), status.Stale
	}
	isIncomplete = status.Stale
	for index := range status.Contracts {
		minute := status.Contracts[index].LastMinute
		isIncomplete = isIncomplete || minute == nil || minute.Incomplete
		if minute != nil {
			if sum == nil {
				sum = new(WindowCounts)
			}
			sum.add(&minute.WindowCounts)
		}
	}
	return sum, isIncomplete
}

func selectNodes[Node any](nodes []Node, getState func(Node) string) (selected []Node, stateCounts map[string]int) {
	selected, stateCounts = []Node{}, map[string]int{}
	for _, isLive := range []bool{false, true} {
		for _, node := range nodes {
			if state := getState(node); isLive == (state == NodeLive) {
				stateCounts[state]++
				if len(selected) < maxPageNodes {
					selected = append(selected, node)
				}
			}
		}
	}
	return selected, stateCounts
}
