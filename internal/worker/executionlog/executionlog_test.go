package executionlog

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestRecordsFollowAPartialLineAndAreFlushedAtExit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "executions.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"event":"st`), 0o600))
	writer, err := Open(path)
	require.NoError(t, err)
	writer.RecordStart(
		Start{Worker: "w-1", Slots: 8, Execution: []byte("e1"), User: "a\"\nü", Shard: 2, Ticket: 812, Time: 5},
	)
	writer.RecordEnd(
		End{Worker: "w-1", Execution: []byte("e1"), Time: 9, State: Completed, Tokens: core.Tokens{Prompt: 3, Completion: 4},
			FirstToken: time.Microsecond, HealthyService: time.Millisecond,
			HealthyFirstToken: 2 * time.Microsecond, CachedTokens: 2},
	)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, writer.Run(ctx))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := strings.Split(string(content), "\n")
	require.Len(t, lines, 4)
	require.JSONEq(
		t,
		`{"event":"start","version":1,"worker":"w-1","slots":8,"execution":"e1","user":"a\"\nü","ticket":"2-812","time_us":5}`,
		lines[1],
	)
	require.JSONEq(t, `{"event":"end","worker":"w-1","execution":"e1","time_us":9,"state":"completed","prompt_tokens":3,
		"completion_tokens":4,"first_token_us":1,"healthy_service_us":1000,"healthy_first_token_us":2,"cached_tokens":2}`, lines[2])
}
