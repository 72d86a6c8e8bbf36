package blackbox

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Phases of a fault. The nodes may be affected from begin to end, and certainly are from effective to undo.
const (
	PhaseBegin     = "begin"
	PhaseEffective = "effective"
	PhaseUndo      = "undo"
	PhaseEnd       = "end"
)

// NodeMajority is listed among a fault's nodes when it leaves no reachable majority of guards.
const NodeMajority = "majority"

// WithdrawnPrefix precedes the name of a worker that is drained or gets SIGTERM. Such a fault exempts nothing.
const WithdrawnPrefix = "withdrawn-"

// Bounds that the promises state.
const (
	shortfallBound  = 2 * time.Second
	resolutionBound = 5 * time.Second
	learnerBudget   = 2 * time.Millisecond
)

// isolationBound is the time after which a gateway that receives nothing must have stopped using floors.
const isolationBound = time.Second

// recoveryTime extends each fault beyond its end event, for reconnections.
const recoveryTime = time.Second

type fault struct {
	kind                        string
	nodes                       []string
	begin, effective, undo, end time.Time
}

type faultList []*fault

// parseFaults joins events by ID.
// It rejects a fault without both begin and end, which would exempt an unknown interval.
func parseFaults(events []FaultEvent) (faultList, error) {
	var faults faultList
	byID := map[string]*fault{}
	for _, event := range events {
		f := byID[event.ID]
		if f == nil {
			f = &fault{kind: event.Kind, nodes: event.Nodes}
			byID[event.ID], faults = f, append(faults, f)
		}
		field := map[string]*time.Time{
			PhaseBegin: &f.begin, PhaseEffective: &f.effective, PhaseUndo: &f.undo, PhaseEnd: &f.end,
		}[event.Phase]
		if field == nil {
			return nil, fmt.Errorf("fault %q has unknown phase %q", event.ID, event.Phase)
		}
		*field = event.Time
	}
	for id, f := range byID {
		if f.begin.IsZero() || f.end.IsZero() {
			return nil, fmt.Errorf("fault %q lacks a begin or an end event", id)
		}
	}
	return faults, nil
}

// mayAffect reports whether node may have been faulty at any instant from start to end.
func (l faultList) mayAffect(node string, start, end time.Time) bool {
	return slices.ContainsFunc(l, func(f *fault) bool {
		return slices.Contains(f.nodes, node) && !end.Before(f.begin) && !start.After(f.end.Add(recoveryTime))
	})
}

// mayAffectGuard reports whether any guard may have been faulty at any instant from start to end.
func (l faultList) mayAffectGuard(start, end time.Time) bool {
	return slices.ContainsFunc(l, func(f *fault) bool {
		return slices.ContainsFunc(f.nodes, func(node string) bool {
			return (node == NodeMajority || strings.HasPrefix(node, "guard-")) && faultList{f}.mayAffect(node, start, end)
		})
	})
}

// mayHaveCrashed reports whether node may have lost its memory from start to end.
func (l faultList) mayHaveCrashed(node string, start, end time.Time) bool {
	crashes := slices.DeleteFunc(slices.Clone(l), func(f *fault) bool {
		return f.kind == "pause" || f.kind == "term" || f.kind == "drain" || strings.HasPrefix(f.kind, "partition")
	})
	return crashes.mayAffect(node, start, end)
}

// isDownThroughout reports whether node was certainly killed, paused or cut off from start to end.
func (l faultList) isDownThroughout(node string, start, end time.Time) bool {
	return slices.ContainsFunc(l, func(f *fault) bool {
		return slices.Contains(f.nodes, node) && !f.effective.IsZero() && start.After(f.effective) && end.Before(f.undo)
	})
}
