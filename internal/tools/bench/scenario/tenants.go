package scenario

import (
	"cmp"
	"fmt"
	"math"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Tenant is one member of a Group.
type Tenant struct {
	history.Tenant
	Group   *Group
	RateRPS float64
}

// GetZipfWeights returns count weights proportional to 1/rank^exponent that sum to 1.
func GetZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	var sum float64
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
		sum += weights[index]
	}
	for index := range weights {
		weights[index] /= sum
	}
	return weights
}

// ListTenants expands the groups in order. A group of one keeps its name; others get NAME-1 and so on.
func (s *Scenario) ListTenants() []Tenant {
	var tenants []Tenant
	for index := range s.Groups {
		tenants = append(tenants, s.Groups[index].listTenants()...)
	}
	return tenants
}

// listTenants gives every tenant a floor of at least 1, and floors that sum exactly to the group's.
// An assured tenant's rate is proportional to its floor.
func (g *Group) listTenants() []Tenant {
	tenants := make([]Tenant, g.Count)
	var cumulativeWeight float64
	assignedFloor := 0
	for index, weight := range GetZipfWeights(g.Count, g.Zipf) {
		tenant := Tenant{Tenant: history.Tenant{Name: g.Name, Model: g.Model}, Group: g, RateRPS: g.RateRPS * weight}
		if g.Count > 1 {
			tenant.Name = fmt.Sprintf("%s-%d", g.Name, index+1)
		}
		if groupFloor := g.FloorRPS + g.FloorTokens; groupFloor > 0 {
			cumulativeWeight += weight
			floor := int(math.Round(cumulativeWeight*float64(groupFloor-g.Count))) + index + 1 - assignedFloor
			assignedFloor += floor
			g.setContract(&tenant.Tenant, floor)
			tenant.RateRPS = g.RateRPS * float64(floor) / float64(groupFloor)
		}
		tenants[index] = tenant
	}
	return tenants
}

// maxEnvelopeTokens bounds what the simulator counts as prompt for the other fields of a body.
const maxEnvelopeTokens = 256

// setContract gives tenant floor, in the group's unit, and the group's other terms.
func (g *Group) setContract(tenant *history.Tenant, floor int) {
	tenant.DeadlineMs, tenant.MinOutputTokensPerSecond = g.DeadlineMs, g.MinOutputTokensPerSecond
	tenant.RejectsOverflow = g.Overflow == config.OverflowReject
	if g.FloorTokens == 0 {
		tenant.FloorRPS, tenant.Burst, tenant.MaxConcurrency = floor, min(g.Burst, floor), g.MaxConcurrency
		return
	}
	getShare := func(sum int) int { return (sum*floor + g.FloorTokens - 1) / g.FloorTokens }
	tenant.FloorTokens, tenant.MaxConcurrency = floor, getShare(g.MaxConcurrency)
	tenant.MaxPromptTokens = g.PromptTokens.Max + g.PaddingBytes + maxEnvelopeTokens
	tenant.MaxOutputTokens = g.OutputTokens.Max
	tenant.Burst = cmp.Or(getShare(g.Burst), control.DefaultBurstSeconds*floor)
}
