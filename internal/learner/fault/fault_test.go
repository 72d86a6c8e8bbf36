package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string]Fault{
		"":                      {Kind: None},
		" none\r\n":             {Kind: None},
		"mislabel":              {Kind: Mislabel, Number: 0.3},
		"miscalibrate=10":       {Kind: Miscalibrate, Number: 10},
		"hang,period=2s":        {Kind: Hang, Period: 2 * time.Second},
		"delay=3ms, period=1ms": {Kind: Delay, Duration: 3 * time.Millisecond, Period: time.Millisecond},
	} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		assert.Equal(t, expected, parsed)
	}
	for text, expected := range map[string]string{
		"slow": "unknown kind", "hang=1": "takes no value", "promote=1.5": "from 0 to 1", "promote=NaN": "from 0 to 1",
		"stale=5": "positive duration", "hang,every=2s": "unknown option", "hang,period=0s": "positive duration",
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("delay=500ms,period=2s")
	f.Add("mislabel=0.3")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(text); err == nil {
			require.Contains(t, Kinds, parsed.GetPhase(time.Minute).Kind)
		}
	})
}

func TestPeriodAlternates(t *testing.T) {
	fault := Fault{Kind: Hang, Period: 2 * time.Second}
	for second, expected := range []Kind{Hang, Hang, None, None, Hang} {
		assert.Equal(t, expected, fault.GetPhase(time.Duration(second)*time.Second).Kind)
	}
}

// newFeed lists four workers, where worker n takes n × 10 ms.
func newFeed() (feed protocol.Feed) {
	for index := range 400 {
		id := protocol.WorkerID(index%4 + 1)
		if index < 4 {
			feed.Workers = append(feed.Workers, protocol.WorkerLoad{Worker: id, Slots: 300})
		}
		feed.Ends = append(
			feed.Ends,
			protocol.JobEnd{Worker: id, Outcome: protocol.Outcome{Execution: time.Duration(id) * 10 * time.Millisecond}},
		)
	}
	return feed
}

func TestCorrupt(t *testing.T) {
	type proposal = protocol.Proposal
	for _, test := range []struct {
		fault      string
		floorRPS   uint32
		isAffected func(corrupted, healthy proposal) bool
		share      float64
	}{
		{"none", 0, func(p, healthy proposal) bool { return p != healthy }, 0},
		{"mislabel=0.3", 1000, func(p, _ proposal) bool { return p.Class == protocol.BestEffort }, 0.3},
		{"promote=0.3", 0, func(p, _ proposal) bool { return p.Class == protocol.Assured }, 0.3},
		{"refuse-all", 1000, func(p, _ proposal) bool { return !p.Admit }, 1},
		{"admit-all", 0, func(p, _ proposal) bool { return p.Admit }, 1},
		{"hotspot", 0, func(p, _ proposal) bool { return p.Workers == [3]protocol.WorkerID{1} }, 1},
		{"slowest", 0, func(p, _ proposal) bool { return p.Workers == [3]protocol.WorkerID{4, 3, 2} }, 1},
		{"miscalibrate=0.5", 0, func(p, healthy proposal) bool { return p.Median == healthy.Median/2 && p.P99 == healthy.P99/2 }, 1},
		{"garbage", 0, func(p, healthy proposal) bool { return p.Workers != healthy.Workers }, 1},
	} {
		fault, err := Parse(test.fault)
		require.NoError(t, err)
		advisor, feed := NewAdvisor(model.New(1), 1), newFeed()
		advisor.ApplyLoad(1, fault, &feed)
		advisor.Train(1)
		features, healthy := make([]protocol.Features, 1000), make([]proposal, 1000)
		for index := range features {
			features[index].FloorRPS = test.floorRPS
		}
		advisor.Model.Propose(1, features, healthy)
		corrupted, affectedCount := append([]proposal(nil), healthy...), 0
		advisor.Corrupt(fault, features, corrupted)
		for index := range corrupted {
			if test.isAffected(corrupted[index], healthy[index]) {
				affectedCount++
			}
		}
		assert.InDelta(t, test.share, float64(affectedCount)/1000, test.share*(1-test.share)/4, test.fault)
	}
}

func TestStaleWithholdsTheFeedUntilItIsDueOrTheFaultEnds(t *testing.T) {
	advisor, stale := NewAdvisor(model.New(1), 1), Fault{Kind: Stale, Duration: 5 * time.Second}
	for _, step := range []struct {
		second        protocol.Window
		fault         Fault
		expectedCount uint64
	}{{1, stale, 0}, {5, stale, 0}, {6, stale, 400}, {7, Fault{Kind: None}, 1600}} {
		feed := newFeed()
		advisor.ApplyLoad(step.second.Start(), step.fault, &feed)
		advisor.Train(step.second.Start())
		clear(feed.Ends) // the server reuses its buffers
		assert.Equal(t, step.expectedCount, advisor.Model.GetStatistics().SampleCount)
	}
}
