package workload

import (
	"compress/gzip"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	azureTrace    = "TIMESTAMP,ContextTokens,GeneratedTokens\n2023-01-01 00:00:00.0000000,100,10\n2023-01-01 00:00:01.0000000,200,20\n2023-01-01 00:00:04.0000000,300,30\n"
	mooncakeTrace = "timestamp_ms,input_length,output_length\n0,1,1\n0,2,2\n0,3,3\n3000,4,4\n6000,5,5\n"
)

func makeScenario(group scenario.Group) *scenario.Scenario {
	group.Name, group.Count = "tenant", 1
	group.PromptTokens = scenario.Distribution{Median: 64, Sigma: 1, Max: 250}
	group.OutputTokens = scenario.Distribution{Median: 16, Max: 100}
	return &scenario.Scenario{
		Seed:   1,
		Groups: []scenario.Group{group},
		Phases: []scenario.Phase{{Duration: 10 * time.Second}},
	}
}

func listRequests(t *testing.T, s *scenario.Scenario, generatorCount int) (requests []Request) {
	for generator := range generatorCount {
		schedule, err := NewSchedule(s, generator, generatorCount, 8)
		require.NoError(t, err)
		var previous int64
		for request, more := schedule.Next(); more; request, more = schedule.Next() {
			require.GreaterOrEqual(t, request.Offset, previous)
			requests, previous = append(requests, request), request.Offset
		}
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return int(a.Offset - b.Offset) })
	return requests
}

func TestUniformArrivalsFillEveryWindowExactly(t *testing.T) {
	s := makeScenario(scenario.Group{RateRPS: 100, Arrivals: scenario.Arrivals{Process: scenario.ProcessUniform}})
	s.Phases = []scenario.Phase{{Duration: 2 * time.Second}, {Duration: time.Second, Load: map[string]float64{"all": 0}},
		{Duration: time.Second, Load: map[string]float64{"all": 0, "tenant": 3}}}
	counts, numbers := make([]int, 4), make(map[uint64]bool)
	for _, request := range listRequests(t, s, 3) {
		counts[request.Offset/history.Second]++
		numbers[request.Request] = true
	}
	assert.Equal(t, []int{100, 100, 0, 300}, counts)
	assert.Len(t, numbers, 500)
}

func TestGroupCanUseOneGeneratorOfEachMachine(t *testing.T) {
	s := makeScenario(
		scenario.Group{RateRPS: 100, Generator: 2, Arrivals: scenario.Arrivals{Process: scenario.ProcessUniform}},
	)
	s.Client.Generators = 3
	counts, offsets := make([]int, 6), make(map[int64]bool)
	for _, request := range listRequests(t, s, len(counts)) {
		counts[request.Request%uint64(len(counts))]++
		offsets[request.Offset] = true
	}
	assert.Equal(t, []int{0, 500, 0, 0, 500, 0}, counts)
	assert.Len(t, offsets, 1000)

	s.Groups[0].LastGenerator = 3
	clear(counts)
	for _, request := range listRequests(t, s, len(counts)) {
		counts[request.Request%uint64(len(counts))]++
		assert.True(t, offsets[request.Offset], "each arrival is sent once")
		delete(offsets, request.Offset)
	}
	assert.Equal(t, []int{0, 250, 250, 0, 250, 250}, counts)
}

func TestGammaArrivalsKeepTheirShapeOverSeveralGenerators(t *testing.T) {
	requests := listRequests(
		t,
		makeScenario(scenario.Group{RateRPS: 10_000, Arrivals: scenario.Arrivals{Process: scenario.ProcessGamma, CV: 2}}),
		4,
	)
	var squares float64
	for index := 1; index < len(requests); index++ {
		squares += math.Pow(float64(requests[index].Offset-requests[index-1].Offset)/100-1, 2)
	}
	assert.InEpsilon(t, 100_000, len(requests), 0.02)
	assert.InEpsilon(t, 2, math.Sqrt(squares/float64(len(requests))), 0.05)
}

func TestBurstsGatewaysSizesAndShares(t *testing.T) {
	requests := listRequests(t, makeScenario(scenario.Group{
		RateRPS: 2000, Gateways: 2, GatewayZipf: 2, Shares: scenario.Shares{Stream: 0.2, Async: 0.3},
		Arrivals: scenario.Arrivals{BurstWidth: time.Millisecond, BurstOffset: 500 * time.Millisecond},
	}), 1)
	byGateway, byBehavior := make(map[uint16]float64), make(map[Behavior]float64)
	var prompts []int
	for _, request := range requests {
		require.Equal(t, int64(500), request.Offset%history.Second/1000)
		byGateway[request.Gateway] += 1 / float64(len(requests))
		byBehavior[request.Behavior] += 1 / float64(len(requests))
		prompts = append(prompts, request.PromptTokens)
	}
	assert.InDeltaSlice(t, []float64{0.2, 0.8}, slices.Sorted(maps.Values(byGateway)), 0.02)
	assert.InDeltaMapValues(t, map[Behavior]float64{0: 0.5, Stream: 0.2, Async: 0.3}, byBehavior, 0.02)
	slices.Sort(prompts)
	assert.InDelta(t, 64, prompts[len(prompts)/2], 2)
	assert.Equal(t, 250, prompts[len(prompts)-1])
}

func TestTraceGivesSizesAndGaps(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(azureTrace, "\n", "\r\n")), 0o600))
	s := makeScenario(scenario.Group{RateRPS: 10, Arrivals: scenario.Arrivals{Process: scenario.ProcessTrace},
		Trace: &scenario.Trace{File: path, PromptScale: 1, OutputScale: 0.5}})
	s.Phases[0].Duration = 9 * time.Second // whole repetitions of the trace, so that its mean gap is the phase's
	requests := listRequests(t, s, 1)
	require.Len(t, requests, 90)
	expectedGaps := map[int]int64{5: 50_000, 10: 150_000, 15: 100_000}
	expectedPrompts := map[int]int{5: 100, 10: 200, 15: 250}
	for index, request := range requests[:len(requests)-1] {
		assert.Equal(t, expectedPrompts[request.OutputTokens], request.PromptTokens)
		assert.InDelta(t, expectedGaps[request.OutputTokens], requests[index+1].Offset-request.Offset, 1)
	}
}

func TestTraceRowsWithOneTimestampAreSpread(t *testing.T) {
	rows, err := parseTrace(strings.NewReader(mooncakeTrace))
	require.NoError(t, err)
	for index, expected := range []float64{2.0 / 3, 2.0 / 3, 2.0 / 3, 2, 1} {
		assert.InDelta(t, expected, getTraceTime(rows, float64(index+1))-rows[index].start, 1e-9)
	}
}

func TestTraceSpellingsOfSpreadsheetsChangeNothing(t *testing.T) {
	expected, err := parseTrace(
		strings.NewReader(
			"TIMESTAMP,ContextTokens,GeneratedTokens\n2023-11-16 18:15:46.5,3740,44\n2023-11-16 18:15:47,5,6\n2023-11-16 18:15:49,7,8\n",
		),
	)
	require.NoError(t, err)
	actual, err := parseTrace(
		strings.NewReader(
			"\uFEFFgeneratedtokens, Timestamp ,Remarks,ContextTokens\r\n44.0,2023-11-16T18:15:46.5Z,a,3.74E+03\r\n,,,\r\n \r\n6, 2023-11-16 18:15:47+00:00,, 5\r\n8,2023-11-16 18:15:49,,7",
		),
	)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, cell := range []string{"NaN", "3.740", "3.000", "-1", ""} {
		_, err = parseTrace(strings.NewReader("timestamp_ms,input_length,output_length\n0," + cell + ",1\n"))
		require.ErrorContains(t, err, "line 2: input_length must be a whole number", cell)
	}
}

func TestBadTracesNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{"timestamp": 0, "input_length": 1}`: "line 1: output_length must be a whole number",
		mooncakeJSONTrace + "\n{":             "line 5: expected one JSON object",
		burstGPTTrace + "NaN,,,,1,1,,":        "line 5: Timestamp must be a number",
		"a,b,c\n":                             "expected TIMESTAMP",
		mooncakeTrace + "7000,x,1":            "line 7",
		mooncakeTrace + "5000,1,1":            "line 7: timestamp is earlier",
		mooncakeTrace[:46] + "0,1,1":          "fewer than two different timestamps",
	} {
		_, err := parseTrace(strings.NewReader(text))
		assert.ErrorContains(t, err, expected)
	}
}

const (
	burstGPTTrace = "Timestamp,Session ID,Elapsed time,Model,Request tokens,Response tokens,Total tokens,Log Type\n" +
		"5,,3,ChatGPT,472,18,490,Conversation log\n5.5,,0,GPT-4,9,0,9,API log\n7,,1,GPT-4,3,4,7,API log\n"
	mooncakeJSONTrace = `{"timestamp": 0, "input_length": 472, "output_length": 18, "hash_ids": [0, 1]}
{"timestamp": 500, "input_length": 9, "output_length": 0, "hash_ids": []}

{"hash_ids": [2], "output_length": 4, "input_length": 3, "timestamp": 2000}`
)

func compressText(t testing.TB, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.String()
}

func TestPublishedTraceFormatsGiveTheSameRows(t *testing.T) {
	for _, text := range []string{burstGPTTrace, mooncakeJSONTrace, byteOrderMark + mooncakeJSONTrace} {
		compressed := compressText(t, text)
		for _, file := range []string{text, compressed} {
			rows, err := parseTrace(strings.NewReader(file))
			require.NoError(t, err)
			for index := range rows {
				rows[index].blockIDs = nil
			}
			require.Equal(t, []traceRow{{0, 472, 18, nil}, {0.5, 9, 0, nil}, {2, 3, 4, nil}}, rows)
		}
		for length := range len(compressed) {
			_, err := parseTrace(strings.NewReader(compressed[:length]))
			require.Error(t, err, "gzip file truncated to %d bytes", length)
		}
	}
}

func TestPrefixesFollowTheHashIDsOfEachPassOverTheTrace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace")
	s := makeScenario(scenario.Group{RateRPS: 3, Arrivals: scenario.Arrivals{Process: scenario.ProcessUniform},
		Trace: &scenario.Trace{File: path, PromptScale: 0.5, OutputScale: 1, Prefixes: true}})
	require.NoError(t, os.WriteFile(path, []byte(burstGPTTrace), 0o600))
	_, err := NewSchedule(s, 0, 1, 1)
	require.ErrorContains(t, err, "has no hash_ids")

	require.NoError(t, os.WriteFile(path, []byte(mooncakeJSONTrace), 0o600))
	requests := listRequests(t, s, 2)
	require.Len(t, requests, 30)
	for index, request := range requests[3:] {
		expected := requests[index].Prefix
		expected.Repetition++
		assert.Equal(t, expected, request.Prefix)
		assert.Equal(t, 256, request.Prefix.BlockTokens)
		assert.Len(t, request.Prefix.BlockIDs, map[int]int{236: 2, 5: 0, 2: 1}[request.PromptTokens])
	}
}

func TestEachPhaseOffersTheConfiguredRateFromABurstyTrace(t *testing.T) {
	// Bursts of 1,000 requests in a second, an hour apart.
	var text strings.Builder
	text.WriteString("timestamp_ms,input_length,output_length\n")
	for row := range 10_000 {
		fmt.Fprintf(&text, "%d,1,1\n", row/1000*3_600_000+row%1000)
	}
	path := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(path, []byte(text.String()), 0o600))
	s := makeScenario(scenario.Group{RateRPS: 170, Arrivals: scenario.Arrivals{Process: scenario.ProcessTrace},
		Trace: &scenario.Trace{File: path, PromptScale: 1, OutputScale: 1}})
	s.Phases = nil
	for _, load := range []float64{1, 0, 3, 0.5} {
		s.Phases = append(
			s.Phases,
			scenario.Phase{Duration: 2 * time.Second, Load: map[string]float64{scenario.AllGroups: load}},
		)
	}
	for s.Seed = range 20 {
		counts := make([]int, len(s.Phases))
		for _, request := range listRequests(t, s, 3) {
			counts[request.Offset/2_000_000]++
		}
		require.Equal(t, []int{340, 0, 1020, 170}, counts, "seed %d", s.Seed)
	}
}

func FuzzParseTrace(f *testing.F) {
	for _, text := range []string{azureTrace, mooncakeTrace, burstGPTTrace, mooncakeJSONTrace} {
		f.Add(text)
		f.Add(compressText(f, text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := parseTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		require.Zero(t, rows[0].start)
		for index := range rows {
			require.GreaterOrEqual(t, getTraceTime(rows, float64(index+1)), rows[index].start)
		}
		require.EqualValues(t, len(rows), getTraceTime(rows, float64(len(rows))))
	})
}

// BenchmarkSchedule times one request of one of 20 generators, each of which draws the arrivals of all.
func BenchmarkSchedule(b *testing.B) {
	s, err := scenario.Load("../../../../scenarios/corvane.yaml", "")
	require.NoError(b, err)
	schedule := new(Schedule)
	for b.Loop() {
		if _, more := schedule.Next(); !more {
			schedule, err = NewSchedule(s, 0, 20, 64)
			require.NoError(b, err)
		}
	}
}
