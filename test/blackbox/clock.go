package blackbox

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// NodeClocks is listed among the nodes of a fault of kind clock-offset=DURATION that steps the wall
// clocks of a majority of guards.
const NodeClocks = "clocks"

// The documented rates at which cluster time follows the wall clocks.
const (
	forwardSlewRate = 0.25
	slewRate        = 0.05
)

// clockSampleInterval is the resolution of the measured offset.
const clockSampleInterval = 50 * time.Millisecond

// clockSample is cluster time minus the witness's time, from start until the next sample.
type clockSample struct {
	start  time.Time
	offset time.Duration
}

// clusterClock converts between the witness's time and cluster time.
// Without a step of a majority's clocks they are equal.
type clusterClock []clockSample

// getOffsetBounds returns how far the documentation lets the clock faults move cluster time at instant.
func (l faultList) getOffsetBounds(instant time.Time) (minimum, maximum time.Duration) {
	for _, f := range l {
		step, err := time.ParseDuration(strings.TrimPrefix(f.kind, "clock-offset="))
		if err != nil || !slices.Contains(f.nodes, NodeClocks) || instant.Before(f.begin) {
			continue
		}
		rate := slewRate
		if step > 0 {
			rate = forwardSlewRate
		}
		// The control leader learns of the restored clocks within recoveryTime.
		elapsed, duration := float64(instant.Sub(f.begin)), float64(f.end.Sub(f.begin)+recoveryTime)
		bound := time.Duration(
			max(0, min(rate*min(elapsed, duration), float64(step.Abs()))-slewRate*max(0, elapsed-duration)),
		)
		if step > 0 {
			maximum += bound
		} else {
			minimum -= bound
		}
	}
	return minimum, maximum
}

// measureClusterClock takes the offset in each interval from the request that reached a gateway soonest. It is limited
// to the documented bounds, so a cluster time that leaves them still violates the rules on windows.
func (c *checker) measureClusterClock() (clock clusterClock) {
	arrivalTimes, offsets := map[string]time.Time{}, map[time.Time]time.Duration{}
	for i := range c.Audit {
		if r := &c.Audit[i]; r.Type == "admit" || r.Type == "refuse" {
			arrivalTimes[r.ID] = r.ArrivalTime
		}
	}
	for i := range c.Attempts {
		a := &c.Attempts[i]
		if arrivalTime, isLogged := arrivalTimes[a.Ticket+a.Refusal]; isLogged && isOffer(a) &&
			!c.faults.mayAffect(a.Gateway, a.Sent, a.Finished) {
			start, offset := a.Sent.Truncate(clockSampleInterval), arrivalTime.Sub(a.Sent)
			if previous, exists := offsets[start]; !exists || offset < previous {
				offsets[start] = offset
			}
		}
	}
	var lowest, highest time.Duration
	for start, offset := range offsets {
		minimum, maximum := c.faults.getOffsetBounds(start)
		offset = min(max(offset, minimum), maximum)
		clock = append(clock, clockSample{start, offset})
		lowest = min(lowest, offset)
		highest = max(highest, offset)
	}
	c.Counts[fmt.Sprintf("samples of the offset of cluster time, from %s to %s", lowest, highest)] = len(clock)
	slices.SortFunc(clock, func(a, b clockSample) int { return a.start.Compare(b.start) })
	return clock
}

// findOffset returns the offset of the sample before the first one for which isLater holds.
func (clock clusterClock) findOffset(isLater func(clockSample) bool) time.Duration {
	if index := sort.Search(len(clock), func(i int) bool { return isLater(clock[i]) }); index > 0 {
		return clock[index-1].offset
	}
	return 0
}

// getWindow returns the window that holds an instant of the witness's time.
func (clock clusterClock) getWindow(instant time.Time) int64 {
	return instant.Add(clock.findOffset(func(s clockSample) bool { return s.start.After(instant) })).Unix()
}

// getWitnessTime converts an instant of cluster time.
func (clock clusterClock) getWitnessTime(instant time.Time) time.Time {
	return instant.Add(-clock.findOffset(func(s clockSample) bool { return s.start.Add(s.offset).After(instant) }))
}

// getWindowStart returns the witness's time at which window starts.
func (clock clusterClock) getWindowStart(window int64) time.Time {
	return clock.getWitnessTime(time.Unix(window, 0))
}

// convertAuditTimes measures cluster time, and converts the audit log's times to the witness's.
func (c *checker) convertAuditTimes() {
	c.clock = c.measureClusterClock()
	for i := range c.Audit {
		r := &c.Audit[i]
		r.Time, r.ArrivalTime = c.clock.getWitnessTime(r.Time), c.clock.getWitnessTime(r.ArrivalTime)
	}
}
