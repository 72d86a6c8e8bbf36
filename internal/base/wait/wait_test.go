package wait

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryEndsAtSuccessTimeoutOrCancellation(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, contextTimeout time.Duration
		expectedError           string
	}{
		"success":      {time.Minute, time.Minute, "<nil>"},
		"timeout":      {1500 * time.Millisecond, time.Minute, "attempt 3"},
		"cancellation": {time.Minute, 1500 * time.Millisecond, "attempt 2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.contextTimeout)
			defer cancel()
			attemptCount := 0
			err := Retry(ctx, test.timeout, time.Second, func() error {
				attemptCount++
				if attemptCount < 5 {
					return fmt.Errorf("attempt %d", attemptCount)
				}
				return nil
			})
			require.Equal(t, test.expectedError, fmt.Sprint(err), name)
		})
	}
}
