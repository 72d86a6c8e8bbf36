package ledgerstate

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// decisionGap is a range of decision IDs that a restore has skipped, because the lost history may have used them.
type decisionGap struct{ first, last protocol.DecisionID }

// Code implements codec.Codable.
func (g *decisionGap) Code(c *codec.Coder) {
	codec.Uint(c, &g.first)
	codec.Uint(c, &g.last)
}

// SkipDecisions raises LastDecision to last, if it is lower, and records the IDs in between.
func (s *State) SkipDecisions(last protocol.DecisionID) {
	if last > s.LastDecision {
		s.skipped = append(slices.Clip(s.skipped), decisionGap{first: s.LastDecision + 1, last: last})
		s.LastDecision = last
	}
}

// IsSkipped reports whether id names no decision of this history. The request ID archive can have such tickets if it
// was ahead of a log that was cut or restored.
func (s *State) IsSkipped(id protocol.DecisionID) bool {
	return slices.ContainsFunc(s.skipped, func(gap decisionGap) bool { return gap.first <= id && id <= gap.last })
}
