package main

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// newPart returns a part in which one tenant, with a floor of 3, completed two requests in window 7.
func newPart(firstID uint64, assuredCount uint32, billedCount uint64) *result {
	part := &result{
		Floors:      []uint32{3},
		Windows:     map[protocol.Window][]windowCounts{7: {{Offered: 2, Assured: assuredCount}}},
		Decisions:   make([]idSet, 1),
		Violations:  map[string]uint64{},
		Completed:   []protocol.Usage{{Requests: 2}},
		UsageBefore: []protocol.Usage{{Requests: 10}},
		UsageAfter:  []protocol.Usage{{Requests: billedCount}},
	}
	part.Decisions[0].add(firstID)
	part.Decisions[0].add(firstID + 1)
	return part
}

func TestMergedPartsRevealEachKindOfViolation(t *testing.T) {
	for name, test := range map[string]struct {
		second         *result
		violationCount int
	}{
		"exact":               {newPart(3, 1, 14), 0},
		"missed floor":        {newPart(3, 0, 14), 1},
		"exceeded floor":      {newPart(3, 2, 14), 1},
		"repeated decision":   {newPart(2, 1, 14), 1},
		"unanswered decision": {newPart(4, 1, 14), 1},
		"double bill":         {newPart(3, 1, 15), 1},
	} {
		var merged result
		merged.merge(newPart(1, 2, 12))
		merged.merge(test.second)
		assert.Len(t, merged.findViolations(), test.violationCount, name)
	}
}
