package gateway

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// invalidBodies maps a chat body to a part of its error message.
var invalidBodies = map[string]string{
	``:                                               "not valid JSON",
	`{"model":"sim","messages":[]`:                   "not valid JSON",
	`{"model":"sim","messages":[]} x`:                "not valid JSON",
	"{\"model\":\"\xff\"}":                           "UTF-8",
	`[]`:                                             "JSON object",
	strings.Repeat("[", 1<<16):                       "deeper than 64",
	`{"messages":[]}`:                                `"model" must be a non-empty string`,
	`{"model":7,"messages":[]}`:                      `"model" must be a non-empty string`,
	`{"model":"sim"}`:                                `"messages" must be an array`,
	`{"model":"a","model":"b"}`:                      "more than once",
	`{"model":"a","mod\u0065l":"b"}`:                 "without escape sequences",
	`{"model":"a","Model":"b"}`:                      "lower case",
	`{"model":"a","max_toKens":1}`:                   "lower case",
	`{"stream":null,"stream":true}`:                  "more than once",
	`{"model":"a","messages":[],"stream":"yes"}`:     "boolean",
	`{"model":"a","messages":[],"max_tokens":-1}`:    "integer",
	`{"model":"a","messages":[],"max_tokens":1e999}`: "integer",
	`{"model":"a","messages":[],"n":1.5}`:            "integer",
}

func TestInvalidBodiesNameTheCause(t *testing.T) {
	for body, expected := range invalidBodies {
		_, failure := summarizeBody([]byte(body), protocol.EndpointChatCompletions)
		require.NotNil(t, failure, body)
		require.Contains(t, failure.message, expected, body)
	}
}

func TestBodySummary(t *testing.T) {
	body := `{"messages":[{"model":"inner","content":"\"` + strings.Repeat("[", 100) + `"}],` + "\r\n" +
		`"model":"s\u0069m","stream":true,"max_tokens":1,"max_completion_tokens":500,"n":2}`
	summary, failure := summarizeBody([]byte(body), protocol.EndpointChatCompletions)
	require.Nil(t, failure)
	require.Equal(
		t,
		bodySummary{
			"sim",
			true,
			protocol.RequestSize{BodyBytes: uint32(len(body)), PromptTokens: 101 / 6, MaxTokens: 1000,
				Sequences: 2},
			0,
			false,
			body[len(`{"messages":`):strings.Index(body, ",\r\n")],
			"",
			"",
		},
		summary,
	)
}

// FuzzSummarizeBody checks that encoding/json reads every accepted body as the gateway does.
func FuzzSummarizeBody(f *testing.F) {
	f.Add(`{"model":"sim","messages":[{"content":"é"}],"stream":true,"max_tokens":5}`)
	for body := range invalidBodies {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		summary, failure := summarizeBody([]byte(body), protocol.EndpointChatCompletions)
		if failure != nil {
			require.True(t, json.Valid(failure.appendBody(nil)))
			return
		}
		var expected struct {
			Model  string
			Stream bool
		}
		require.NoError(t, json.Unmarshal([]byte(body), &expected))
		require.Equal(t, expected.Stream, summary.stream)
		if !strings.ContainsRune(expected.Model, '\uFFFD') { // parsers replace unpaired surrogates differently
			require.Equal(t, expected.Model, summary.model)
		}
	})
}

func TestIdempotencyKey(t *testing.T) {
	longest := strings.Repeat("x", 255)
	for value, expected := range map[string]string{`a 1`: `a 1`, `"a1"`: `a1`, `"a\"\\"`: `a"\`, `é/ü`: `é/ü`, `"` + longest + `"`: longest,
		``: ``, `""`: ``, `"a`: ``, `"a"b"`: ``, `"a\"`: ``, `"\n"`: ``, "a\tb": ``, "\xff": ``, longest + "x": ``} {
		requestID, err := appendIdempotencyKey(nil, []byte(value))
		require.Equal(t, expected == "", err != nil, value)
		if err == nil {
			require.Equal(t, expected, string(requestID))
		}
	}
}

func FuzzIdempotencyKey(f *testing.F) {
	f.Add(`"a\"b"`)
	f.Add("a\r\nb")
	f.Fuzz(func(t *testing.T, value string) {
		if requestID, err := appendIdempotencyKey(nil, []byte(value)); err == nil {
			require.False(t, strings.ContainsAny(string(requestID), "\r\n\x00"))
			quoted := `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(string(requestID)) + `"`
			again, err := appendIdempotencyKey(nil, []byte(quoted))
			require.NoError(t, err)
			require.Equal(t, requestID, again)
		}
	})
}

func TestGeneratedIDCarriesClusterTime(t *testing.T) {
	const window = protocol.Window(1_800_000_000)
	embedded := requestid.ParseEmbeddedWindow(appendGeneratedID(nil, window.Start()+999_999))
	require.Equal(t, window, embedded)
}

func TestBudgetIsolatesTenantsAndLanes(t *testing.T) {
	g := newTestGateway(1<<30, Config{MaxConnections: 1000, BestEffortBytes: 16 << 20})
	var held []*charge
	fill := func(owner *account, inFloor bool) (count int) {
		for ; ; count++ {
			c := &charge{gateway: g, account: owner, inFloor: inFloor}
			if !c.Reserve(1<<20 - requestOverheadBytes) {
				return count
			}
			held = append(held, c)
		}
	}
	first, second := new(account), new(account)
	first.inFloorLimit.Store(4 << 20)
	second.inFloorLimit.Store(4 << 20)
	require.Equal(
		t,
		[]int{4, 8, 4, 4},
		[]int{fill(first, true), fill(first, false), fill(second, false), fill(second, true)},
	)
	held[0].demote()
	require.True(t, held[0].inFloor, "the tenant's share of the pool is full")
	for _, c := range held[1:] {
		c.release()
	}
	held[0].demote()
	require.Equal(t, []int64{0, 1 << 20}, []int64{first.inFloorBytes.Load(), g.bestEffortBytes.Load()})
}

func BenchmarkSummarizeBody(b *testing.B) {
	for name, promptBytes := range map[string]int{"small": 256, "1MB": 1 << 20} {
		body := []byte(
			`{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"` + strings.Repeat("x", promptBytes) + `"}]}`,
		)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = summarizeBody(body, protocol.EndpointChatCompletions)
			}
		})
	}
}

func TestBestEffortLeavesConnectionsForOthers(t *testing.T) {
	g := newTestGateway(1<<30, NewDefaultConfig())
	g.config.MaxConnections = 16
	var charges []*charge
	countAccepted := func(inFloor bool) (count int) {
		owner := new(account)
		owner.inFloorLimit.Store(defaultTenantBytes)
		for ; count < 20; count++ {
			charges = append(charges, &charge{gateway: g, account: owner, inFloor: inFloor})
			if !charges[len(charges)-1].Reserve(1) {
				break
			}
		}
		return count
	}
	require.Equal(
		t,
		[]int{6, 3, 15, 0},
		[]int{countAccepted(false), countAccepted(false), countAccepted(true), countAccepted(false)},
	)
	for _, c := range charges {
		c.release()
	}
	require.Zero(t, g.requestCount.Load())
}
