package audit_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

const segmentBytes = 16 << 10

func getTime(seconds float64) protocol.Time {
	return audittest.Start.Start().Add(time.Duration(seconds * float64(time.Second)))
}

// newLoadedHistory returns 20 s of traffic on two shards.
func newLoadedHistory(t testing.TB) *audittest.History {
	history := audittest.NewHistory(2, 6, 4, 30, 20)
	history.AppendLoad(t, audittest.Load{Duration: 20 * time.Second, EntryInterval: 40 * time.Millisecond,
		RequestsPerEntry: 4, Gateways: 2, GenerationEntries: 300})
	return history
}

func openHistory(t testing.TB, history *audittest.History) *audit.Log {
	directory := t.TempDir()
	history.Write(t, directory, segmentBytes)
	return openDirectories(t, directory)
}

func openDirectories(t testing.TB, directories ...string) *audit.Log {
	log, err := audit.Open(t.Context(), audit.Directories(directories))
	require.NoError(t, err)
	return log
}

func exportLines(t testing.TB, log *audit.Log, query audit.Query) []string {
	var output bytes.Buffer
	require.NoError(t, log.Export(t.Context(), query, &output))
	return slices.Collect(strings.Lines(output.String()))
}

func selectLines(lines []string, keep func(line string) bool) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !keep(line) })
}

// removeCursors strips the cursors: one position has several texts, depending on where a scan began.
func removeCursors(lines []string) (stripped []string) {
	for _, line := range lines {
		before, _, _ := strings.Cut(line, `,"cursor"`)
		stripped = append(stripped, before)
	}
	return stripped
}

var gatewayRecord = &record.Gateway{Incarnation: 7}

func newDecision(
	id protocol.DecisionID,
	tenant protocol.TenantID,
	class protocol.Class,
	requestID string,
	arrival protocol.Time,
) *record.Decision {
	return &record.Decision{ID: id, Class: class, Conforming: class == protocol.Assured, Attempt: protocol.Attempt{
		Handle: uint64(
			id,
		),
		Tenant:    tenant,
		Model:     1,
		Key:       protocol.KeyID(tenant),
		RequestID: []byte(requestID),
		Arrival:   arrival,
	}}
}

func newAssign(id protocol.DecisionID) *record.Assign {
	return &record.Assign{Ticket: id, Assignment: protocol.AssignmentID(id), Worker: 1}
}

func newCompletion(id protocol.DecisionID) *record.Outcome {
	return &record.Outcome{
		Ticket:  id,
		Outcome: protocol.Outcome{Billed: true, PromptTokens: 3, CompletionTokens: 5, Execution: 90 * time.Millisecond},
	}
}

func TestProposalNamesNoWorkerThatRegisteredLater(t *testing.T) {
	history := audittest.NewHistory(1, 1, 2, 10)
	worker := catalog.Worker{ID: 3, ModelID: 1, Registration: protocol.Registration{Name: "added"}}
	history.AppendChange(&catalog.Change{Time: getTime(2), Workers: []catalog.Worker{worker}})
	worker.Drained = true
	history.AppendChange(&catalog.Change{Time: getTime(3), Workers: []catalog.Worker{worker}})
	for index, requestID := range []string{"before", "after"} {
		now := getTime(float64(index + 1))
		decision := newDecision(protocol.DecisionID(index+1), 1, protocol.Assured, requestID, now)
		decision.Proposal = protocol.Proposal{Present: true, Workers: [3]protocol.WorkerID{2, 3}}
		history.Shards[0].AppendEntry(now, gatewayRecord, decision)
	}
	log := openHistory(t, history)
	for requestID, expected := range map[string]string{"before": `["worker-2","#3"]`, "after": `["worker-2","added"]`} {
		lines := exportLines(t, log, audit.Query{RequestID: requestID})
		require.Len(t, lines, 1)
		require.JSONEq(t, expected, gjson.Get(lines[0], "proposal.workers").Raw)
	}
}

func TestExportExplainsOneRequest(t *testing.T) {
	history, requestID := audittest.NewHistory(1, 2, 2, 10), "a\"\n\\é"
	decision := newDecision(1, 1, protocol.Assured, requestID, getTime(0.099))
	decision.Proposal = protocol.Proposal{
		Present: true,
		Workers: [3]protocol.WorkerID{2, 99},
		Median:  80 * time.Millisecond,
	}
	decision.Override = protocol.OverrideInFloor
	history.Shards[0].AppendEntry(
		getTime(0.1),
		gatewayRecord,
		decision,
		newAssign(1),
		newDecision(2, 2, protocol.BestEffort, "\xff", getTime(0.1)),
	)
	history.Shards[0].AppendEntry(getTime(0.2), newCompletion(1))
	log := openHistory(t, history)

	lines := exportLines(t, log, audit.Query{RequestID: requestID})
	common := `"tenant":"tenant-1","model":"sim","id":"0-1","request_id":"a\"\n\\é","window":1800000000,`
	require.Len(t, lines, 3)
	require.JSONEq(t, `{"type":"admit","time":"2027-01-15T08:00:00.100000Z",`+common+`"class":"assured","conforming":true,
		"proposal":{"class":"best_effort","admit":false,"workers":["worker-2","#99"],"predicted_ms":80},"override":"in_floor","key_id":1,
		"arrival_time":"2027-01-15T08:00:00.099000Z","stream":false,"body_bytes":0,"gateway":"0000000000000007","cursor":"2.3:1:2"}`, lines[0])
	require.JSONEq(
		t,
		`{"type":"assign","time":"2027-01-15T08:00:00.100000Z",`+common+`"worker":"worker-1","priority":"conforming","cursor":"2.3:1:3"}`,
		lines[1],
	)
	require.JSONEq(
		t,
		`{"type":"outcome","time":"2027-01-15T08:00:00.200000Z",`+common+`"state":"completed","code":null,"worker":"worker-1",
		"billed":true,"prompt_tokens":3,"completion_tokens":5,"cached_tokens":0,
		"latency_ms":101,"execution_ms":90,"cursor":"2.4:1:1"}`,
		lines[2],
	)
	require.Equal(t, "/w==", gjson.Get(exportLines(t, log, audit.Query{RequestID: "\xff"})[0], "request_id_base64").Str)
}

func TestExportDescribesControlChanges(t *testing.T) {
	history := audittest.NewHistory(1, 1, 2, 150)
	worker, reduced := *history.Catalog.GetWorker(2), history.Catalog.Plans[0].Contracts[0]
	worker.Liveness, reduced.ReservedRPS = catalog.Expired, 100
	history.AppendChange(&catalog.Change{
		Time:         getTime(5),
		Workers:      []catalog.Worker{worker},
		Models:       []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 100, FloorSumRPS: 150, ReservedRPS: 100}},
		PlansVersion: 2,
		Plans: catalog.Plans{
			{From: audittest.Start, Contracts: []catalog.Contract{reduced}},
			{From: audittest.Start + 7},
		},
	})
	var summaries []string
	for _, line := range exportLines(t, openHistory(t, history), audit.Query{From: getTime(1).UTC()}) {
		summaries = append(summaries, gjson.Get(line, "[type,state,shortfall_rps,window,deleted]").Raw)
	}
	require.Equal(
		t,
		[]string{`["worker","expired"]`, `["capacity",50]`, `["reservation",1800000005]`, `["contract",1800000007,true]`},
		summaries,
	)
}

func TestExportFiltersEqualFilteredFullExport(t *testing.T) {
	log := openHistory(t, newLoadedHistory(t))
	all := exportLines(t, log, audit.Query{})
	require.Greater(t, len(all), 10_000)
	for _, line := range all {
		require.True(t, json.Valid([]byte(line)), line)
	}
	require.True(
		t,
		slices.IsSortedFunc(
			all,
			func(a, b string) int { return strings.Compare(gjson.Get(a, "time").Str, gjson.Get(b, "time").Str) },
		),
	)

	for _, query := range []audit.Query{
		{Tenant: "tenant-2"}, {From: getTime(7.3).UTC(), To: getTime(12).UTC()}, {From: getTime(19.5).UTC(), Tenant: "tenant-1", Model: "sim"},
		{From: getTime(30).UTC()}, {RequestID: gjson.Get(all[5000], "request_id").Str},
	} {
		expected := selectLines(all, func(line string) bool {
			instant := gjson.Get(line, "time").Time()
			return !instant.Before(query.From) && (query.To.IsZero() || instant.Before(query.To)) &&
				(query.Tenant == "" || query.Tenant == gjson.Get(line, "tenant").Str) &&
				(query.RequestID == "" || query.RequestID == gjson.Get(line, "request_id").Str)
		})
		require.Equal(t, removeCursors(expected), removeCursors(exportLines(t, log, query)), "%+v", query)
	}
}

func TestExportResumesAfterAnyRecord(t *testing.T) {
	log := openHistory(t, newLoadedHistory(t))
	all := exportLines(t, log, audit.Query{})
	for _, position := range []int{0, 3, 21, 4000, 4001, 9999, len(all) - 2, len(all) - 1} {
		resumed := exportLines(t, log, audit.Query{After: gjson.Get(all[position], "cursor").Str})
		require.True(
			t,
			slices.Equal(removeCursors(all[position+1:]), removeCursors(resumed)),
			"after line %d: %d lines",
			position,
			len(resumed),
		)
	}
}

func TestExportResumeIncludesLateEntriesOfALaggingShard(t *testing.T) {
	history := audittest.NewHistory(2, 2, 1)
	history.Shards[0].AppendEntry(
		getTime(2),
		gatewayRecord,
		newDecision(
			1,
			1,
			protocol.BestEffort,
			"first",
			getTime(2),
		),
		newDecision(2, 1, protocol.BestEffort, "second", getTime(2)),
	)
	cursor := gjson.Get(exportLines(t, openHistory(t, history), audit.Query{From: getTime(0).UTC()})[0], "cursor").Str
	history.Shards[1].AppendEntry(getTime(1), gatewayRecord, newDecision(1, 2, protocol.BestEffort, "late", getTime(1)))
	resumed := strings.Join(exportLines(t, openHistory(t, history), audit.Query{After: cursor}), "")
	require.Equal(t, `["second","late"]`, gjson.Get(resumed, "..#.request_id").Raw)
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("disk full") }

func TestExportReportsBadQueriesAndWriteErrors(t *testing.T) {
	log := openHistory(t, newLoadedHistory(t))
	for expected, query := range map[string]audit.Query{
		`tenant "x" does not exist`: {Tenant: "x"}, `model "x" does not exist`: {Model: "x"}, "is not the cursor": {After: "0-12"},
		"names 3 shards": {After: "1.1.1.1:0:1"}, "is after --to": {From: getTime(2).UTC(), To: getTime(1).UTC()}, "disk full": {},
	} {
		require.ErrorContains(t, log.Export(t.Context(), query, failingWriter{}), expected)
	}
}
