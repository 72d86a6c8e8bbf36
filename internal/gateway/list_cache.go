package gateway

import (
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// listCache holds what GET /v1/models and /v1/contracts derive from all tenants' models and contracts, so that each
// request costs only as much as its response. It computes a part when a request first needs it after a change.
type listCache struct {
	mutex sync.Mutex // protects the fields below
	// pools is the Catalog.Models of the last request.
	pools []catalog.Model

	listedModels []catalog.ListedModel
	models       *modelList // of listedModels, or nil

	contracts []catalog.Contract
	budgets   map[protocol.ModelID]catalog.SlotBudget // of contracts
}

// modelList is immutable.
type modelList struct {
	// publicBody is the response for a tenant without privateNames.
	publicBody   []byte
	privateNames map[protocol.TenantID][]string
}

const modelListSuffix = "]}"

func newModelList(state *catalog.Catalog) *modelList {
	return &modelList{
		publicBody:   appendModelObjects([]byte(`{"object":"list","data":[`), state.ListModelNames(0)),
		privateNames: state.ListPrivateModelNames(),
	}
}

// appendModelObjects completes the start of a list.
func appendModelObjects(body []byte, names []string) []byte {
	for _, name := range names {
		if body[len(body)-1] != '[' {
			body = append(body, ',')
		}
		body = appendModelObject(body, name)
	}
	return append(body, modelListSuffix...)
}

// getBody returns a response that the caller must not modify.
func (l *modelList) getBody(tenant protocol.TenantID) []byte {
	names := l.privateNames[tenant]
	if len(names) == 0 {
		return l.publicBody
	}
	return appendModelObjects(slices.Clip(l.publicBody[:len(l.publicBody)-len(modelListSuffix)]), names)
}

// setPools discards the parts that depend on a difference in pools.
func (c *listCache) setPools(pools []catalog.Model) {
	if catalog.IsSameList(c.pools, pools) {
		return
	}
	if !slices.EqualFunc(c.pools, pools, func(a, b catalog.Model) bool {
		return a.ID == b.ID && (a.LiveWorkers == b.LiveWorkers || a.IsPlaceholder() == b.IsPlaceholder())
	}) {
		c.models = nil
	}
	c.pools, c.budgets = pools, nil
}

func (c *listCache) getModelList(state *catalog.Catalog) *modelList {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.setPools(state.Models); c.models == nil || !catalog.IsSameList(c.listedModels, state.ListedModels) {
		c.listedModels, c.models = state.ListedModels, newModelList(state)
	}
	return c.models
}

// listConcurrencies returns the protected concurrency of each of owned, which are contracts of plan.
func (c *listCache) listConcurrencies(state *catalog.Catalog, plan *catalog.Plan, owned []catalog.Contract) []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.setPools(state.Models); c.budgets == nil || !catalog.IsSameList(c.contracts, plan.Contracts) {
		c.contracts, c.budgets = plan.Contracts, map[protocol.ModelID]catalog.SlotBudget{}
	}
	missing := map[protocol.ModelID]bool{}
	for index := range owned {
		if _, found := c.budgets[owned[index].Model]; !found {
			missing[owned[index].Model] = true
		}
	}
	for model, contracts := range catalog.GroupByModel(plan.SelectModels(missing).Contracts) {
		c.budgets[model] = catalog.NewSlotBudget(state.GetModel(model), contracts)
	}
	concurrencies := make([]uint32, len(owned))
	for index := range owned {
		budget := c.budgets[owned[index].Model]
		concurrencies[index] = budget.GetConcurrency(&owned[index])
	}
	return concurrencies
}
