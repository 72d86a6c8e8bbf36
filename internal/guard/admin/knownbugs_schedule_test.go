package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestEveryPeriodOfALongScheduleIsChecked(t *testing.T) {
	const reason = "apply accepts a max_concurrency above the slots of its period"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		formatBooking := func(index protocol.Window, floorRPS, maxConcurrency int) string {
			start := (firstStart + standingCount + index).ToBound()
			return fmt.Sprintf("floor_rps: %d, burst: 1, deadline_ms: 5000, max_concurrency: %d, starts_at: %s, ends_at: %s",
				floorRPS, maxConcurrency, start.Format(time.RFC3339), start.Add(time.Second).Format(time.RFC3339))
		}
		// Other periods have higher floors, and a higher max_concurrency, than the oversold one.
		oversold, widest := formatBooking(bookingCount-2, 1, 100_000), formatBooking(bookingCount-3, 4000, 200_000)
		current := newCatalogWithBookings()
		_, err := applyFile(t, current, formatContracts(oversold), false)
		require.ErrorContains(t, err, "max_concurrency is 100000")
		_, err = applyFile(t, current, formatContracts(oversold, widest), false)
		require.Error(t, err, reason)
	})
}
