package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestEachModelHasItsOwnCapacity(t *testing.T) {
	// Hobby has a floor of 100 on a second model, whose only worker is lost at 2 s.
	loseOtherModel := func(f *fixture) {
		f.addFault("worker-3", "worker", history.EffectCrash, 2, 30)
		f.capacities = []history.Capacity{{Model: "other", Time: getTime(3), ShortfallRPS: 100}}
		f.addRefusal(hobby, getTime(9), history.CodeCapacityShortfall)
	}
	for name, test := range map[string]struct {
		expected []string
		build    func(f *fixture)
	}{
		"a shortfall of one model": {nil, loseOtherModel},
		"it excuses no refusal of the other": {[]string{"P1 floor_missed"}, func(f *fixture) {
			loseOtherModel(f)
			f.addRefusal(acme, getTime(9), history.CodeOverloaded)
		}},
		"status shows it for the wrong model": {[]string{"P2 false_shortfall", "P2 unreported_shortfall"}, func(f *fixture) {
			loseOtherModel(f)
			f.observations.Shortfalls = []history.ShortfallSample{
				{Start: getTime(9), End: getTime(9), ShortfallRPS: 100}, {Model: "other", Start: getTime(9), End: getTime(9)},
			}
		}},
		"a worker of the other model runs a request": {[]string{"P6 audit_mismatch"}, func(f *fixture) {
			f.addCompletion(acme, getTime(9), true).executions[0].Node = 2
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.run.Tenants[hobby] = history.Tenant{Name: "hobby", Model: "other", FloorRPS: 100, DeadlineMs: 300}
			f.run.Workers = append(
				f.run.Workers,
				history.WorkerNode{Name: "worker-3", Model: "other", CapacityRPS: 200, Slots: 8},
			)
			f.addCompletion(acme, getTime(0.5), true)
			test.build(f)
			assert.Equal(t, test.expected, listViolations(f.check(t)))
		})
	}
}
