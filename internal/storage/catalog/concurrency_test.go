package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConcurrenciesFitTheSlots(t *testing.T) {
	model := &Model{ID: 1, LiveSlots: 100, LiveCapacityRPS: 1000, LiveCapacityTokens: 10_000}
	for name, test := range map[string]struct {
		contracts []Contract
		expected  []uint32
	}{
		"two deviations":            {[]Contract{{FloorRPS: 160}, {FloorRPS: 1}}, []uint32{24, 1}},
		"a quarter":                 {[]Contract{{FloorRPS: 720}}, []uint32{90}},
		"margins shrink":            {[]Contract{{FloorRPS: 450}, {FloorRPS: 450}}, []uint32{50, 50}},
		"too few for a slot each":   {[]Contract{{FloorRPS: 985}, {FloorRPS: 2}, {FloorRPS: 2}}, []uint32{99, 0, 0}},
		"stated":                    {[]Contract{{FloorRPS: 160, MaxConcurrency: 4}, {FloorTokens: 1000, MaxConcurrency: 40}}, []uint32{4, 40}},
		"stated as it would shrink": {[]Contract{{FloorRPS: 450}, {FloorTokens: 4500, MaxConcurrency: 50}}, []uint32{50, 50}},
		"stated beyond a pool":      {[]Contract{{FloorRPS: 160}, {FloorTokens: 1000, MaxConcurrency: 4000}}, []uint32{24, 76}},
	} {
		for index := range test.contracts {
			test.contracts[index].Model = model.ID
		}
		budget := NewSlotBudget(model, append(test.contracts, Contract{Model: 2, FloorRPS: 900}))
		for index, expected := range test.expected {
			assert.Equal(t, expected, budget.GetConcurrency(&test.contracts[index]), "%s, contract %d", name, index)
		}
	}
}
