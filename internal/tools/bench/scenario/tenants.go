package scenario

import (
	"fmt"
	"math"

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
		if g.FloorRPS > 0 {
			cumulativeWeight += weight
			tenant.FloorRPS = int(math.Round(cumulativeWeight*float64(g.FloorRPS-g.Count))) + index + 1 - assignedFloor
			assignedFloor += tenant.FloorRPS
			tenant.DeadlineMs, tenant.Burst = g.DeadlineMs, min(g.Burst, tenant.FloorRPS)
			tenant.RateRPS = g.RateRPS * float64(tenant.FloorRPS) / float64(g.FloorRPS)
		}
		tenants[index] = tenant
	}
	return tenants
}
