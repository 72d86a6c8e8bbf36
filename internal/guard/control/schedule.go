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

// maxVisitedContracts bounds the time for which a walk of the periods delays the next change, to about 0.2 s.
const maxVisitedContracts = 2_000_000

// errTooManyPeriods ends a walk at maxVisitedContracts.
var errTooManyPeriods = errors.New("too many periods")

// periodRange has the contracts, before and after a change, that are in force in any of consecutive periods.
type periodRange struct {
	// starts has the first window of each period.
	starts        []protocol.Window
	before, after []catalog.Contract
}

// newPeriodRange returns the periods from the window from on, between the first start and the last end of a changed
// contract. It omits those in which only unchanged contracts have ended, since the one before has more load.
func newPeriodRange(before, after []catalog.Contract, from protocol.Window) periodRange {
	var starts []protocol.Window
	first, end := catalog.NoWindow, from
	for earlier, later := range (&catalog.Plan{Contracts: after}).Changes(&catalog.Plan{Contracts: before}) {
		for _, contract := range [...]*catalog.Contract{earlier, later} {
			if contract == nil {
				continue
			}
			first, end = min(first, max(contract.StartsAt, from)), max(end, cmp.Or(contract.EndsAt, catalog.NoWindow))
			if max(contract.StartsAt, contract.EndsAt) > from {
				starts = append(starts, contract.StartsAt, contract.EndsAt)
			}
		}
	}
	for index := range after {
		if after[index].StartsAt > from {
			starts = append(starts, after[index].StartsAt)
		}
	}
	starts = slices.DeleteFunc(starts, func(start protocol.Window) bool { return start <= first || start >= end })
	starts = append(starts, min(first, end))
	slices.Sort(starts)
	return periodRange{before: before, after: after}.selectPeriods(slices.Compact(starts))
}

// listPeaks returns the first period of r, and those with the highest sums of floors, bursts and concurrencies.
func (r periodRange) listPeaks(model *catalog.Model) []protocol.Window {
	peaks := []protocol.Window{r.starts[0]}
	for _, getLoad := range []func(*catalog.Contract) uint64{
		func(contract *catalog.Contract) uint64 { return model.EstimateRPS(contract.GetFloor()) },
		func(contract *catalog.Contract) uint64 { return uint64(contract.Burst) },
		func(contract *catalog.Contract) uint64 { return uint64(contract.MaxConcurrency) },
	} {
		changes := make([]int64, len(r.starts)+1)
		for index := range r.after {
			contract := &r.after[index]
			first, _ := slices.BinarySearch(r.starts, contract.StartsAt)
			end, _ := slices.BinarySearch(r.starts, cmp.Or(contract.EndsAt, catalog.NoWindow))
			load := int64(getLoad(contract))
			changes[first] += load
			changes[end] -= load
		}
		for index := range r.starts {
			changes[index+1] += changes[index]
		}
		peaks = append(peaks, r.starts[slices.Index(changes, slices.Max(changes[:len(r.starts)]))])
	}
	slices.Sort(peaks)
	return slices.Compact(peaks)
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
// shortfall, in which the model's usual capacity is unknown. Past maxVisitedContracts it checks only the peaks: a
// refusal would also block every change that lowers the load.
func CheckPeriods(before, after *catalog.Catalog, check PeriodCheck) error {
	from, visitedCount := after.Plans.GetLatest().From, 0
	earlier, later := catalog.GroupByModel(before.ListContracts()), catalog.GroupByModel(after.ListContracts())
	for index := range after.Models {
		model := &after.Models[index]
		if len(later[model.ID]) == 0 {
			continue
		}
		visit := func(r periodRange) (isDone bool, err error) {
			switch {
			case slices.Equal(r.before, r.after) || isShortThroughout(model, r):
				return true, nil
			case len(r.starts) == 1:
				return true, addStartTime(check(model, r.before, r.after), r.starts[0], from)
			}
			return catalog.SumFloors(r.after)[model.ID].Fits(model.GetCapacity()) && check(model, nil, r.after) == nil, nil
		}
		periods := newPeriodRange(earlier[model.ID], later[model.ID], from)
		if err := periods.walk(&visitedCount, visit); err == nil {
			continue
		} else if !errors.Is(err, errTooManyPeriods) {
			return err
		}
		for _, peak := range periods.listPeaks(model) {
			if _, err := visit(periods.selectPeriods([]protocol.Window{peak})); err != nil {
				return err
			}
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
