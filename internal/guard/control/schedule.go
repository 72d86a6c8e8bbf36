package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A period is a range of windows in which no contract starts or ends. The checks of a change apply to every period.

// FloorSums are the floors in force of one key, before and after a change.
type FloorSums struct{ Before, After catalog.Rates }

// CheckFloorSums calls check for each key, in the window from and in each later one in which its sums change.
// classify returns the key of a contract and its floor. The first error is returned, with its time if that is later.
func CheckFloorSums[K cmp.Ordered](
	before, after []catalog.Contract,
	from protocol.Window,
	classify func(contract *catalog.Contract, isAfter bool) (K, catalog.Rates),
	check func(key K, sums FloorSums) error,
) error {
	type step struct {
		window  protocol.Window
		key     K
		isAfter bool
		change  catalog.Rates
	}
	var steps []step
	sums := map[K]*FloorSums{}
	for side, contracts := range [][]catalog.Contract{before, after} {
		for index := range contracts {
			contract, isAfter := &contracts[index], side == 1
			if contract.EndsAt != 0 && contract.EndsAt <= from {
				continue
			}
			key, floor := classify(contract, isAfter)
			keySums := sums[key]
			if keySums == nil {
				keySums = new(FloorSums)
				sums[key], steps = keySums, append(steps, step{window: from, key: key})
			}
			if contract.StartsAt <= from {
				keySums.addRates(isAfter, floor)
			} else {
				steps = append(steps, step{contract.StartsAt, key, isAfter, floor})
			}
			if contract.EndsAt != 0 { // Negation wraps, and the sum wraps back.
				steps = append(steps,
					step{contract.EndsAt, key, isAfter, catalog.Rates{Requests: -floor.Requests, Tokens: -floor.Tokens}})
			}
		}
	}
	slices.SortFunc(steps, func(a, b step) int {
		if a.window != b.window {
			return int(a.window - b.window)
		}
		return cmp.Compare(a.key, b.key)
	})
	for index, next := range steps {
		keySums := sums[next.key]
		keySums.addRates(next.isAfter, next.change)
		if index+1 < len(steps) && steps[index+1].window == next.window && steps[index+1].key == next.key {
			continue
		} else if err := check(next.key, *keySums); err != nil {
			return addStartTime(err, next.window, from)
		}
	}
	return nil
}

func (s *FloorSums) addRates(isAfter bool, rates catalog.Rates) {
	if isAfter {
		s.After = s.After.Add(rates)
	} else {
		s.Before = s.Before.Add(rates)
	}
}

func classifyByModel(contract *catalog.Contract, _ bool) (protocol.ModelID, catalog.Rates) {
	return contract.Model, contract.GetFloor()
}

func addStartTime(err error, window, from protocol.Window) error {
	if err == nil || window <= from {
		return err
	}
	return fmt.Errorf("from %s, %w", window.Start().UTC().Format(time.RFC3339), err)
}

// maxVisitedContracts bounds the time for which a walk of the periods delays the next change, to about 0.3 s.
const maxVisitedContracts = 4_000_000

var errTooManyPeriods = errors.New(
	"too many periods with different contracts are near the limits to check them all; " +
		"let contracts share their starts_at and ends_at, or add workers")

// periodRange has the contracts, before and after a change, that are in force in any of consecutive periods.
type periodRange struct {
	// starts has the first window of each period.
	starts        []protocol.Window
	before, after []catalog.Contract
}

// newPeriodRange returns all periods from the window from on. It omits those in which only unchanged contracts have
// ended, since the one before has the same changes and more load.
func newPeriodRange(before, after []catalog.Contract, from protocol.Window) periodRange {
	starts := []protocol.Window{from}
	for index := range after {
		if after[index].StartsAt > from {
			starts = append(starts, after[index].StartsAt)
		}
	}
	for earlier, later := range (&catalog.Plan{Contracts: after}).Changes(&catalog.Plan{Contracts: before}) {
		for _, contract := range []*catalog.Contract{earlier, later} {
			if contract != nil && max(contract.StartsAt, contract.EndsAt) > from {
				starts = append(starts, max(contract.StartsAt, from), max(contract.EndsAt, from))
			}
		}
	}
	slices.Sort(starts)
	return periodRange{before: before, after: after}.selectPeriods(slices.Compact(starts))
}

func (r periodRange) selectPeriods(starts []protocol.Window) periodRange {
	isExcluded := func(contract catalog.Contract) bool {
		return contract.StartsAt > starts[len(starts)-1] || contract.EndsAt != 0 && contract.EndsAt <= starts[0]
	}
	selectContracts := func(contracts []catalog.Contract) []catalog.Contract {
		if !slices.ContainsFunc(contracts, isExcluded) {
			return contracts
		}
		return slices.DeleteFunc(slices.Clone(contracts), isExcluded)
	}
	return periodRange{starts, selectContracts(r.before), selectContracts(r.after)}
}

// walk calls visit for r, and then for its halves, in order, until visit is done with each or it is one period.
func (r periodRange) walk(visitedCount *int, visit func(periodRange) (isDone bool, err error)) error {
	if isDone, err := visit(r); isDone || err != nil || len(r.starts) == 1 {
		return err
	} else if *visitedCount += 2 * (len(r.before) + len(r.after)); *visitedCount > maxVisitedContracts {
		return errTooManyPeriods
	}
	middle := len(r.starts) / 2
	if err := r.selectPeriods(r.starts[:middle]).walk(visitedCount, visit); err != nil {
		return err
	}
	return r.selectPeriods(r.starts[middle:]).walk(visitedCount, visit)
}

// PeriodCheck refuses the contracts after of model if they violate a rule more than those before do. Any subset of
// contracts that keep the rule must keep it too.
type PeriodCheck func(model *catalog.Model, before, after []catalog.Contract) error

// CheckPeriods applies check to each model, in each period in which the catalogs differ. It skips a period with a
// shortfall, in which the model's usual capacity is unknown.
func CheckPeriods(before, after *catalog.Catalog, check PeriodCheck) error {
	from, visitedCount := after.Plans.GetLatest().From, 0
	earlier, later := catalog.GroupByModel(before.ListContracts()), catalog.GroupByModel(after.ListContracts())
	for index := range after.Models {
		model := &after.Models[index]
		if len(later[model.ID]) == 0 {
			continue
		}
		err := newPeriodRange(earlier[model.ID], later[model.ID], from).walk(&visitedCount,
			func(r periodRange) (isDone bool, err error) {
				switch {
				case slices.Equal(r.before, r.after) || isShortThroughout(model, r):
					return true, nil
				case len(r.starts) == 1:
					return true, addStartTime(check(model, r.before, r.after), r.starts[0], from)
				}
				return catalog.SumFloors(r.after)[model.ID].Fits(model.GetCapacity()) && check(model, nil, r.after) == nil, nil
			})
		if errors.Is(err, errTooManyPeriods) {
			return fmt.Errorf("model %q: %w", model.Name, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isShortThroughout reports whether the contracts that are in force in all periods of r exceed the model's capacity.
func isShortThroughout(model *catalog.Model, r periodRange) bool {
	var sum catalog.Rates
	for index := range r.after {
		if contract := &r.after[index]; contract.IsInForce(r.starts[0]) && contract.IsInForce(r.starts[len(r.starts)-1]) {
			sum = sum.Add(contract.GetFloor())
		}
	}
	return !sum.Fits(model.GetCapacity())
}
