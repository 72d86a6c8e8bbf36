package history

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testRun = &Run{
	ID:       9,
	Model:    "sim",
	Tenants:  []Tenant{{Name: "acme"}, {Name: "hobby"}},
	Gateways: []string{"a", "b", "c"},
	Workers:  []WorkerNode{{Name: "worker-1", Workers: 1}, {Name: "worker-2", Workers: 3}},
}

func TestRequestIDsAreUUIDsThatCarryTheirNumber(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		number := random.Uint64N(MaxRequestNumber)
		for createdMs, version := range map[int64]uuid.Version{0: 4, 1_800_000_000_123: 7} {
			id := RunID(9).MakeRequestID(number, createdMs)
			require.Equal(t, version, id.Version())
			require.Equal(t, uuid.RFC4122, id.Variant())
			parsed, own := RunID(9).ParseRequestID(id.String())
			require.True(t, own)
			require.Equal(t, number, parsed)
			_, own = RunID(10).ParseRequestID(id.String())
			require.False(t, own)
		}
	}
	seconds, nanoseconds := RunID(9).MakeRequestID(1, 1_800_000_000_123).Time().UnixTime()
	assert.Equal(t, []int64{1_800_000_000, 123_000_000}, []int64{seconds, nanoseconds})
}

func TestAttemptsSurviveTheirFile(t *testing.T) {
	expected := Attempt{
		Key:              Key{1 << 40, 1},
		Scheduled:        2,
		Decision:         3,
		Completion:       4,
		Lag:              5,
		FirstToken:       6,
		Latency:          7,
		Window:           8,
		LastToken:        11,
		CachedTokens:     12,
		PromptTokens:     9,
		CompletionTokens: 10,
		Gateway:          2,
		Status:           503,
		Flags:            FlagStream,
		Kind:             KindConflict,
		State:            StateFailed,
		Code:             CodeTimeout,
		Failure:          FailureConnect,
	}
	path := filepath.Join(t.TempDir(), "attempts")
	writer, err := CreateAttempts(path, testRun.ID)
	require.NoError(t, err)
	writer.Write(&expected)
	require.NoError(t, writer.Close(true))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var actual []Attempt
	require.NoError(
		t,
		ReadAttempts(bytes.NewReader(data), testRun, func(attempt Attempt) { actual = append(actual, attempt) }),
	)
	assert.Equal(t, []Attempt{expected}, actual)
	assert.ErrorContains(t, ReadAttempts(bytes.NewReader(data), &Run{ID: 10}, nil), "run ID 10")

	version1 := makeHeader(1, testRun.ID)
	for record := range slices.Chunk(data[len(version1):], AttemptBytes) {
		version1 = append(version1, record[:version1AttemptBytes]...)
	}
	require.NoError(t, ReadAttempts(bytes.NewReader(version1), testRun, func(attempt Attempt) { actual[0] = attempt }))
	expected.LastToken, expected.CachedTokens = 0, 0
	assert.Equal(t, []Attempt{expected}, actual)
}

const tornLog = `{"event":"start","worker":"w","slots":2,"execution":"a","user":"0000000900000000000000050001","time_us":10}
{"event":"end","worker":"w","execu{"event":"start","worker":"w","slots":2,"execution":"b","user":"other","time_us":30}
{"event":"end","worker":"w","execution":"b","time_us":40,"state":"completed","prompt_tokens":3}
`

func TestReadExecutionsRecoversFromATornRecord(t *testing.T) {
	var actual []HostedExecution
	tornCount, err := ReadExecutions(
		strings.NewReader(tornLog),
		testRun.ID,
		func(e *HostedExecution) { actual = append(actual, *e) },
	)
	require.NoError(t, err)
	assert.Equal(t, 1, tornCount)
	assert.Equal(t, []HostedExecution{
		{
			Worker:         "w",
			Slots:          2,
			IsOfAnotherRun: true,
			Execution:      Execution{Start: 30, End: 40, State: StateCompleted, PromptTokens: 3},
		},
		{Worker: "w", Slots: 2, Execution: Execution{Key: Key{5, 1}, Start: 10}},
	}, actual)
}

func TestAuditParserKeepsOnlyTheRunsRequests(t *testing.T) {
	parser := NewAuditParser(testRun)
	line := `{"type":"outcome","time":"2027-01-08T00:00:00.5Z","id":"0-1","tenant":"hobby","request_id":"ID","state":"failed","code":"preempted","worker":"worker-2-3"}`
	event, _, err := parser.Parse(strings.Replace(line, "ID", testRun.ID.MakeRequestID(5, 0).String(), 1))
	require.NoError(t, err)
	assert.Equal(
		t,
		AuditEvent{
			Key:      Key{5, 1},
			Decision: HashID("0-1"),
			Time:     1799366400_500000,
			Node:     1,
			Type:     AuditOutcome,
			State:    StateFailed,
			Code:     CodePreempted,
		},
		event,
	)
	event, _, err = parser.Parse(line)
	require.NoError(t, err)
	assert.Equal(t, AuditOther, event.Type)
	_, _, err = parser.Parse(line[:80])
	assert.Error(t, err)
}

func FuzzParsers(f *testing.F) {
	f.Add([]byte(tornLog))
	f.Add([]byte(`{"type":"capacity","time":"2027-01-08T00:00:00Z","model":"sim","live_capacity_rps":8}`))
	f.Add(append(makeHeader(attemptsVersion, testRun.ID), make([]byte, AttemptBytes)...))
	parser := NewAuditParser(testRun)
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = ReadAttempts(
			bytes.NewReader(data),
			testRun,
			func(attempt Attempt) { require.Less(t, int(attempt.Tenant), len(testRun.Tenants)) },
		)
		_, _ = ReadExecutions(
			bytes.NewReader(data),
			testRun.ID,
			func(e *HostedExecution) { require.True(t, e.End == 0 || e.End >= e.Start) },
		)
		event, _, _ := parser.Parse(string(data))
		require.Less(t, int(event.Tenant), len(testRun.Tenants))
	})
}
