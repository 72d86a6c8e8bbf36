package catalog

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const timeoutDecreaseVersion codec.ClusterVersion = 1

// TimeoutDecrease is the last decrease of request_timeout. Tickets from before it may be older than the current value.
type TimeoutDecrease struct {
	// Time is 0 if there was none.
	Time protocol.Time
	// PreviousTimeout is the longest request_timeout of a stream that was open at Time. Margin is the
	// protocol.GetTimeoutMargin of the new value, which such a stream has left.
	PreviousTimeout, Margin time.Duration
}

// Code implements codec.Codable.
func (d *TimeoutDecrease) Code(c *codec.Coder) {
	codec.Int(c, &d.Time)
	codec.Duration(c, &d.PreviousTimeout)
	codec.Duration(c, &d.Margin)
}

// GetLatestMarginEnd returns the end of Margin on a shard that learns of the decrease at the end of its lease.
func (d *TimeoutDecrease) GetLatestMarginEnd() protocol.Time {
	return d.Time.Add(ReservationLease + d.Margin)
}

// getTimeoutDecrease returns the TimeoutDecrease after change, which sets request_timeout to nextTimeout.
func (c *Catalog) getTimeoutDecrease(change *Change, nextTimeout time.Duration) TimeoutDecrease {
	last, previousTimeout := c.TimeoutDecrease, c.Settings.RequestTimeout
	if nextTimeout >= previousTimeout {
		return cmp.Or(change.TimeoutDecrease, last)
	}
	if change.Time.Sub(last.Time) < last.Margin {
		previousTimeout = max(previousTimeout, last.PreviousTimeout)
	}
	return TimeoutDecrease{change.Time, previousTimeout, protocol.GetTimeoutMargin(nextTimeout)}
}
