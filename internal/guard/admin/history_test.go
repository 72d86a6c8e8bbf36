package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func getTestTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0).UTC() }

func TestRestartedGuardShowsItsPeersHistory(t *testing.T) {
	condition := Condition{"guard guard-1 is down", true}
	var peerLog eventLog
	for _, second := range []int{0, 1, 2, 3, 60} {
		peerLog.recordConditions(getTestTime(second), []Condition{condition})
	}
	peer := &History{StepSeconds: 30, Shards: []ShardHistory{{SampledAt: getTestTime(595), SampleCount: 60}}}
	peer.Events, peer.EventsSince = peerLog.listEvents(getTestTime(-3000), getTestTime(600))
	restarted := &History{StepSeconds: 30, EventsSince: getTestTime(70),
		Shards: []ShardHistory{{SampledAt: getTestTime(600), SampleCount: 53}}}
	partitioned := &History{StepSeconds: 30, EventsSince: getTestTime(1),
		Events: []Event{{getTestTime(1), getTestTime(4), condition}},
		Shards: []ShardHistory{{SampledAt: getTestTime(500), SampleCount: 900}}}

	merged := mergeHistories([]*History{restarted, {}, peer, partitioned})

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
