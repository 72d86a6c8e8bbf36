package lifecycle

import (
	"slices"
	"time"
)

const (
	// A guard is starved above minStarvedStealPercent and starvedStealRatio times the guards' median steal.
	// So fewer than half of them become starved at once.
	minStarvedStealPercent = 15
	starvedStealRatio      = 2
	// starvedDuration outlasts the steal, which falls as soon as a guard has nothing to relay.
	starvedDuration = 30 * time.Second
)

// recordSteal takes the guard's protocol.Pong.StealPercent.
func (t *routeTable) recordSteal(guard *Guard, stealPercent uint8, uptime time.Duration) {
	guard.stealPercent = int(stealPercent)
	if guard.stealPercent > minStarvedStealPercent && guard.stealPercent > starvedStealRatio*t.getMedianSteal() {
		guard.starvedUntil = uptime + starvedDuration
	}
	guard.isStarved = uptime < guard.starvedUntil
}

func (t *routeTable) getMedianSteal() int {
	percents := make([]int, len(t.guards))
	for index, guard := range t.guards {
		percents[index] = guard.stealPercent
		if guard.isStarved { // Otherwise, each guard that is relieved would lower the median for the others.
			percents[index] = 100
		}
	}
	slices.Sort(percents)
	return percents[len(percents)/2]
}
