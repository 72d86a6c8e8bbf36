package admin

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func getTestTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0).UTC() }

func TestRestartedGuardShowsItsPeersHistory(t *testing.T) {
	condition := Condition{Text: "a guard is down", IsProblem: true}
	var peerLog eventLog
	for _, second := range []int{0, 1, 2, 3, 60} {
		peerLog.recordConditions(getTestTime(second), []Condition{condition})
	}
	peer := &History{StepSeconds: 30, Shards: []ShardHistory{{SampledAt: getTestTime(595), SampleCount: 60,
		IncidentsSince: getTestTime(0)}}}
	peer.Events, peer.EventsSince = peerLog.listEvents(getTestTime(-3000), getTestTime(600))
	restarted := &History{StepSeconds: 30, EventsSince: getTestTime(70),
		Shards: []ShardHistory{{SampledAt: getTestTime(600), SampleCount: 53, IncidentsSince: getTestTime(70)}}}
	partitioned := &History{StepSeconds: 30, EventsSince: getTestTime(1),
		Events: []Event{{getTestTime(1), getTestTime(4), condition}},
		Shards: []ShardHistory{{SampledAt: getTestTime(500), SampleCount: 900, IncidentsSince: getTestTime(1)}}}
	previousRelease := &History{StepSeconds: 30, EventsSince: getTestTime(0),
		Shards: []ShardHistory{{SampledAt: getTestTime(600), SampleCount: 900}}}

	merged := mergeHistories(nil, []*History{restarted, {}, peer, partitioned, previousRelease})

	assert.Equal(t, peer.Shards, merged.Shards)
	assert.Equal(t, getTestTime(0), merged.EventsSince)
	assert.Equal(t, []Event{{getTestTime(60), getTestTime(60), condition}, {getTestTime(0), getTestTime(4), condition}},
		merged.Events)
}

func TestFullEventLogKeepsAnOngoingEvent(t *testing.T) {
	var log eventLog
	ongoing := Condition{Text: "ongoing"}
	for second := range maxEvents + 10 {
		log.recordConditions(getTestTime(second), []Condition{ongoing, {Text: fmt.Sprint(second)}})
	}
	events, since := log.listEvents(getTestTime(-1), getTestTime(600))
	assert.Len(t, events, maxEvents)
	assert.Equal(t, Event{getTestTime(0), getTestTime(maxEvents + 9), ongoing}, events[0])
	assert.Equal(t, getTestTime(10), since)
}

func TestIncidentsOfSeveralShardsAreOneEvent(t *testing.T) {
	newShard := func(id int, incidents ...stats.Incident) ShardHistory {
		return ShardHistory{ID: id, Incidents: incidents, IncidentsSince: getTestTime(0)}
	}
	newIncident := func(kind stats.MissKind, first, last int, count uint64) stats.Incident {
		return stats.Incident{Kind: kind, First: protocol.Window(getTestTime(first).Unix()),
			Last: protocol.Window(getTestTime(last).Unix()), Count: count, IsIncomplete: count == 7}
	}
	merged := mergeHistories(nil, []*History{{StepSeconds: 30, Shards: []ShardHistory{
		newShard(0, newIncident(stats.MissFloor, 18, 20, 7), newIncident(stats.MissDeadline, 40, 40, 1)),
		newShard(1, newIncident(stats.MissFloorUnknown, 17, 17, 2), newIncident(stats.MissFloor, 21, 25, 3)),
	}}})
	const suffix = "; most affected: "
	assert.Equal(t, []Event{
		{
			getTestTime(40),
			getTestTime(41),
			Condition{Text: "1 conforming request was late or failed" + suffix, IsProblem: true},
		},
		{getTestTime(18), getTestTime(26),
			Condition{Text: "at least 10 in-floor requests were not admitted" + suffix, IsProblem: true}},
		{getTestTime(17), getTestTime(18), Condition{Text: "2 refused requests may have been in-floor" + suffix}},
	}, merged.Events)
}

func TestSearchFindsADecomposedName(t *testing.T) {
	status := &Status{Tenants: []string{"M\u00fcller GmbH", "Mu\u0308ller AG", "Muller"}}
	for _, search := range []string{"M\u00dcLLER", "mu\u0308ller"} {
		paged, err := selectPage(status, url.Values{"page": {"0"}, "search": {search}})
		require.NoError(t, err)
		assert.Len(t, paged.Contracts, 2, search)
	}
}
