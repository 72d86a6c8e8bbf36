package stats

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// ratePeriod is half of the longest time over which a rate averages.
const ratePeriod = 10 * time.Second

// periodCounts counts the decisions of each account from a time on.
type periodCounts struct {
	start     protocol.Time
	byAccount []uint32
}

// rateMeter measures the recent rates of decisions.
type rateMeter struct{ previous, current periodCounts }

// advanceTo starts the next period if it is due.
func (m *rateMeter) advanceTo(now protocol.Time) {
	if age := now.Sub(m.current.start); age >= 2*ratePeriod {
		*m = rateMeter{periodCounts{start: now}, periodCounts{start: now}}
	} else if age >= ratePeriod {
		*m = rateMeter{m.current, periodCounts{start: now}}
	}
}

func (m *rateMeter) addDecision(account uint32) {
	counts := &m.current.byAccount
	if missingCount := int(account) + 1 - len(*counts); missingCount > 0 {
		*counts = append(*counts, make([]uint32, missingCount)...)
	}
	(*counts)[account]++
}

// getRates returns each tenant's decisions per second.
func (m *rateMeter) getRates(state *ledger.Ledger, now protocol.Time) map[protocol.TenantID]float64 {
	rates := map[protocol.TenantID]float64{}
	if now.Sub(m.current.start) >= 2*ratePeriod {
		return rates
	}
	seconds := max(now.Sub(m.previous.start), time.Second).Seconds()
	for _, period := range []periodCounts{m.previous, m.current} {
		for account, count := range period.byAccount {
			if count > 0 {
				rates[state.GetAccounts()[account].Tenant] += float64(count) / seconds
			}
		}
	}
	return rates
}
