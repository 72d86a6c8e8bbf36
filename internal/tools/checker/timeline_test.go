package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestLostMajorityExemptsOnlyItsOwnGroup(t *testing.T) {
	run := &history.Run{
		Voters:        3,
		ControlVoters: []string{"a", "d", "g"},
		ShardVoters:   [][]string{{"a", "b", "c"}, {"d", "e", "f"}},
	}
	tenants := []history.Tenant{{FloorRPS: 1}, {FloorRPS: 1, Shard: 1}, {}}
	for guards, expected := range map[string][]bool{"ab": {true, false, true}, "be": {false, false, false}, "ag": {true, true, true}} {
		var faults []history.Fault
		for _, name := range guards {
			faults = append(
				faults,
				history.Fault{Node: string(name), Role: "guard", Effect: history.EffectCrash, Start: history.Second},
			)
		}
		for index, isExempt := range expected {
			assert.Equal(
				t,
				isExempt,
				newTimeline(run, faults).lacksMajority(&tenants[index], 0, 2*history.Second),
				"guards %s, tenant %d",
				guards,
				index,
			)
		}
	}
}
