package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputBlocksNoCallerAndLosesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, queue, err := newLogger(writer, "info", "text")
		require.NoError(t, err)
		const lineCount = 2 * maxQueuedLogBytes / 1000
		logger.Info("line", "index", 0)
		synctest.Wait()
		for index := 1; index < lineCount; index++ {
			logger.Info("line", "index", index, "padding", strings.Repeat("x", 1000))
		}
		start := time.Now()
		queue.flush()
		assert.Equal(t, logFlushTimeout, time.Since(start))

		go func() {
			queue.flush()
			_ = writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		keptCount := len(lines) - 1
		require.Greater(t, keptCount, lineCount/3)
		for index, line := range lines[:keptCount] {
			require.Contains(t, line+" ", fmt.Sprintf(" index=%d ", index))
		}
		assert.Contains(t, lines[keptCount], fmt.Sprint("line_count=", lineCount-keptCount))
	})
}
