package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func newTestTable() *table {
	created := &table{byKey: map[entryKey]*entry{}}
	created.addDefaults(0, []protocol.WorkerLoad{{Worker: 1, Model: 1}})
	return created
}

func newRequest(tenant protocol.TenantID, maxTokens uint32) *protocol.Features {
	return &protocol.Features{Tenant: tenant, Model: 1, Size: protocol.RequestSize{MaxTokens: maxTokens}}
}

// answerBatch refuses tenant 2, proposes the worker 100 + the row's index, and predicts a millisecond for each token.
func answerBatch(answering *table, asked *batch) {
	var answers []protocol.Proposal
	for row, request := range asked.features {
		answers = append(answers, protocol.Proposal{
			Present: true, Admit: request.Tenant != 2, Class: protocol.BestEffort,
			Workers: [3]protocol.WorkerID{protocol.WorkerID(100 + row)},
			Median:  time.Duration(request.Size.MaxTokens) * time.Millisecond,
		})
	}
	answering.storeAnswers(asked, answers)
	asked.reset()
}

func TestProposalJoinsTheTenantsAdmissionAndTheSizesPlacement(t *testing.T) {
	standing, unsent := newTestTable(), new(batch)
	assert.Zero(t, standing.proposeRequest(0, newRequest(1, 500), unsent))
	standing.proposeRequest(0, newRequest(2, 16), unsent)
	answerBatch(standing, unsent)
	assert.Equal(
		t,
		protocol.Proposal{
			Present: true,
			Class:   protocol.BestEffort,
			Workers: [3]protocol.WorkerID{100},
			Median:  500 * time.Millisecond,
		},
		standing.proposeRequest(0, newRequest(2, 480), unsent),
	)
	assert.Equal(t, 16*time.Millisecond, standing.proposeRequest(0, newRequest(1, 16), unsent).Median)
}

func TestFirstRequestGetsTheDefaultWithoutAPrediction(t *testing.T) {
	standing, probe := newTestTable(), new(batch)
	standing.addStaleRows(0, probe)
	answerBatch(standing, probe)
	assert.Equal(t,
		protocol.Proposal{Present: true, Admit: true, Class: protocol.BestEffort, Workers: [3]protocol.WorkerID{100}},
		standing.proposeRequest(0, newRequest(1, 16), probe))
}

func TestBurstDoesNotHerdOnTheAnswersWorkers(t *testing.T) {
	standing, unsent := newTestTable(), new(batch)
	standing.proposeRequest(0, newRequest(1, 16), unsent)
	standing.proposeRequest(0, newRequest(1, 16), unsent)
	answerBatch(standing, unsent)
	counts := map[protocol.WorkerID]int{}
	for range 50 {
		counts[standing.proposeRequest(0, newRequest(1, 16), unsent).Workers[0]]++
	}
	assert.Equal(t, map[protocol.WorkerID]int{100: maxAnswerUses, 101: maxAnswerUses, 0: 50 - 2*maxAnswerUses}, counts)
}

func TestProbeRenewsPlacementsAndRefusalsUntilTheyAreUnused(t *testing.T) {
	standing, probe := &table{byKey: map[entryKey]*entry{}}, new(batch)
	standing.proposeRequest(0, newRequest(2, 16), probe)
	standing.proposeRequest(0, newRequest(1, 16), probe)
	answerBatch(standing, probe)
	standing.addStaleRows(refreshInterval-1, probe)
	assert.Empty(t, probe.features)
	standing.addStaleRows(refreshInterval, probe)
	assert.ElementsMatch(t, []protocol.Features{*newRequest(2, 16), *newRequest(1, 16)}, probe.features)

	probe.reset()
	standing.addStaleRows(entryRetention+1, probe)
	assert.Empty(t, probe.features)
	assert.Empty(t, standing.byKey)
}

func TestTableIsBounded(t *testing.T) {
	standing, unsent := newTestTable(), new(batch)
	standing.addStaleRows(0, unsent)
	answerBatch(standing, unsent)
	for tenant := range protocol.TenantID(2 * maxEntries) {
		require.True(t, standing.proposeRequest(0, newRequest(tenant, 0), unsent).Present)
	}
	assert.Len(t, standing.entries, maxEntries)
	answerBatch(standing, unsent)
	standing.addStaleRows(time.Second, unsent)
	assert.LessOrEqual(t, len(unsent.features), maxScannedEntries+len(standing.defaults))
}
