package control

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// WorkerSelector selects the registered workers that match all of its non-empty fields.
type WorkerSelector struct {
	// Names has names and path.Match patterns, each of which must select a worker.
	Names []string `json:"names,omitempty"`
	Zone  string   `json:"zone,omitempty"`
	Model string   `json:"model,omitempty"`
}

// maxNamePatterns bounds the time for which a selection delays the control leader.
const maxNamePatterns = 64

// SelectWorkers returns copies of the selected workers, in ID order.
func (s WorkerSelector) SelectWorkers(current *catalog.Catalog) (selected []catalog.Worker, err error) {
	isUsed, patterns := make(map[string]bool, len(s.Names)), []string(nil)
	for _, name := range s.Names {
		isUsed[name] = false
		if strings.ContainsAny(name, "*?[") {
			patterns = append(patterns, name)
		}
	}
	if len(s.Names) == 0 && s.Zone == "" && s.Model == "" || len(patterns) > maxNamePatterns {
		return nil, fmt.Errorf("expected workers' names, 1 to %d patterns, a zone or a model", maxNamePatterns)
	}
	for worker := range current.Workers.All() {
		if worker.IsRetired(current.Elapsed) || s.Zone != "" && worker.Zone != s.Zone ||
			s.Model != "" && worker.Model != s.Model {
			continue
		}
		_, isSelected := isUsed[worker.Name]
		if isSelected {
			isUsed[worker.Name] = true
		}
		for _, pattern := range patterns {
			if isMatch, err := path.Match(pattern, worker.Name); err != nil {
				return nil, fmt.Errorf("pattern %q: %w", pattern, err)
			} else if isMatch {
				isUsed[pattern], isSelected = true, true
			}
		}
		if isSelected || len(s.Names) == 0 {
			selected = append(selected, *worker)
		}
	}
	var filter string
	if s.Zone != "" {
		filter += fmt.Sprintf(" in zone %q", s.Zone)
	}
	if s.Model != "" {
		filter += fmt.Sprintf(" for model %q", s.Model)
	}
	if index := slices.IndexFunc(s.Names, func(name string) bool { return !isUsed[name] }); index >= 0 {
		return nil, fmt.Errorf("worker %q is not registered%s", s.Names[index], filter)
	} else if len(selected) == 0 {
		return nil, errors.New("no worker is registered" + filter)
	}
	return selected, nil
}

// SetWorkersDrained withdraws or restores the capacity of all selected workers, or of none. Without force, it refuses
// a drain that checkWithdrawal does.
func SetWorkersDrained(selector WorkerSelector, drained, force bool) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		workers, err := selector.SelectWorkers(current)
		if err != nil {
			return err
		}
		for index := range workers {
			workers[index].Drained = drained
		}
		if drained && !force {
			if err := checkWithdrawal(current, applyWorkers(current, workers)); err != nil {
				subject := fmt.Sprintf("%d workers", len(workers))
				if len(workers) == 1 {
					subject = fmt.Sprintf("worker %q", workers[0].Name)
				}
				return fmt.Errorf("draining %s %w; use --force to accept the shortfall", subject, err)
			}
		}
		change.Workers = append(change.Workers, workers...)
		return nil
	}
}

// applyWorkers returns current with changed workers, and otherwise as it is.
func applyWorkers(current *catalog.Catalog, workers []catalog.Worker) *catalog.Catalog {
	next := *current
	next.Workers = current.Apply(&catalog.Change{Workers: workers}).Workers
	return &next
}

// checkWithdrawal returns an error, as a verb phrase, if the workers that only before has are needed for the floors of
// the current or a scheduled plan, or for catalog.SurvivalZone.
func checkWithdrawal(before, after *catalog.Catalog) error {
	excludeNone := func(*catalog.Worker) bool { return false }
	for index := max(before.Plans.FindIndex(before.Time.Window()), 0); index < len(before.Plans); index++ {
		plan := &before.Plans[index]
		if model := Project(after, plan, excludeNone).findLargerShortfall(Project(before, plan, excludeNone)); model != nil {
			return errors.New("leaves " + DescribeCapacity(model))
		}
	}
	if err := CheckFloorSurvival(before, after); err != nil {
		return fmt.Errorf("violates survive: zone, because %w", err)
	}
	return nil
}
