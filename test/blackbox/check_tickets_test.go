package blackbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The worker is paused from 0 to 2300 ms.
func TestResolutionOnAResumedWorker(t *testing.T) {
	getTime := func(offsetMs int64) time.Time { return time.UnixMilli(1_000_000 + offsetMs) }
	for name, testCase := range map[string]struct {
		startMs, endMs, outcomeMs int64
		expectedViolationCount    int
	}{
		"outcome at the end of a long execution": {2400, 5600, 5610, 0},
		"open after a short execution":           {2400, 2500, 7900, 1},
		"open after a long execution":            {2400, 5600, 10_000, 1},
		"execution starts after resolutionBound": {5100, 6000, 6010, 1},
		"execution starts during the fault":      {100, 6000, 6010, 1},
	} {
		c := &checker{
			Record: &Record{Plan: Plan{Tolerance: 500 * time.Millisecond}},
			Result: Result{Rules: map[string]*Rule{}},
			faults: faultList{
				{kind: "pause", nodes: []string{"long-1"}, begin: getTime(0), effective: getTime(0), undo: getTime(2300)},
			},
		}
		c.checkResolution(&ticket{
			admit:       &AuditRecord{Time: getTime(0)},
			assignments: []*AuditRecord{{Time: getTime(0), Worker: "long-1"}},
			outcome:     &AuditRecord{Time: getTime(testCase.outcomeMs)},
		}, &history{executions: []*Execution{
			{Worker: "long-1", Start: getTime(testCase.startMs), End: getTime(testCase.endMs)},
		}})
		assert.Len(t, c.GetViolatedRules(), testCase.expectedViolationCount, name)
	}
}

// The fault starts at 0 ms, and the ticket ends at 6200 ms without an execution.
func TestResolutionCountsOnlyTheTicketsOwnGatewayAndWorker(t *testing.T) {
	const retriedCaseName = "attempt that ended much earlier, and was retried"
	getTime := func(offsetMs int64) time.Time { return time.UnixMilli(1_000_000 + offsetMs) }
	for name, testCase := range map[string]struct {
		kind, node, attemptTicket        string
		undoMs, unassignedMs, finishedMs int64
		expectedViolationCount           int
	}{
		"requeued from a resumed worker":  {"pause", "spare-1", "", 2000, 2010, 0, 0},
		"requeued after resolutionBound":  {"pause", "spare-1", "", 2000, 6000, 0, 1},
		"requeued from a stopped worker":  {"pause", "spare-1", "", 6000, 100, 0, 1},
		"requeued from a killed worker":   {"kill", "spare-1", "", 2000, 100, 0, 1},
		"attempt with the ticket":         {"kill", "gateway-1", "0-2", 2000, 100, -3000, 1},
		"attempt without an answer":       {"kill", "gateway-1", "", 2000, 100, 0, 1},
		"attempt with an earlier ticket":  {"kill", "gateway-1", "0-1", 2000, 100, 0, 0},
		"only attempt, which ended early": {"kill", "gateway-1", "", 2000, 100, -3000, 1},
		retriedCaseName:                   {"kill", "gateway-1", "", 2000, 100, -3000, 0},
	} {
		c := &checker{
			Record: &Record{Plan: Plan{Tolerance: 500 * time.Millisecond}},
			Result: Result{Rules: map[string]*Rule{}, Counts: map[string]int{}},
			faults: faultList{{kind: testCase.kind, nodes: []string{testCase.node},
				begin: getTime(0), effective: getTime(0), undo: getTime(testCase.undoMs)}},
		}
		attempts := []*Attempt{{Kind: kindNew, Gateway: "gateway-1", Ticket: testCase.attemptTicket,
			Sent: getTime(-4000), Finished: getTime(testCase.finishedMs)}}
		if name == retriedCaseName {
			attempts = append(attempts, &Attempt{Kind: kindRetry, Gateway: "gateway-2", Sent: getTime(-200)})
		}
		c.checkResolution(&ticket{
			admit:         &AuditRecord{ID: "0-2", Time: getTime(-100), ArrivalTime: getTime(-100)},
			assignments:   []*AuditRecord{{Time: getTime(0), Worker: "spare-1"}},
			unassignments: []*AuditRecord{{Time: getTime(testCase.unassignedMs), Worker: "spare-1"}},
			outcome:       &AuditRecord{Time: getTime(6200)},
		}, &history{attempts: attempts})
		assert.Len(t, c.GetViolatedRules(), testCase.expectedViolationCount, name)
	}
}

func TestLookupShowsACreditOnlyFromItsTime(t *testing.T) {
	c, creditTime := &checker{Record: &Record{Plan: Plan{Tolerance: time.Second}}}, time.Unix(1000, 0)
	credited := &ticket{outcome: &AuditRecord{Billed: true}, credits: []*AuditRecord{{Time: creditTime}}}
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		for _, isBilled := range []bool{true, false} {
			lookup := &Attempt{Sent: creditTime.Add(offset), Finished: creditTime.Add(offset), Billed: isBilled}
			assert.Equal(t, isBilled == (offset < 0), c.isBilledAsLogged(lookup, credited), "%v, %v", offset, isBilled)
		}
	}
}
