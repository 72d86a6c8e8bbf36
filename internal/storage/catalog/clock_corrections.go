package catalog

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Cluster time follows the wall clocks in small corrections, one with each change. The catalog has their running
// total as a piecewise linear function of cluster time, so that an age can exclude them.
// See journal/bugs/slew-ages-tickets.md.
const (
	// correctionsVersion is the first cluster version with Clocks.Corrections.
	correctionsVersion = 1
	// maxCorrectionPoints bounds the list.
	maxCorrectionPoints = 32
)

// CorrectionPoint has the sum of all corrections of cluster time until Time.
type CorrectionPoint struct {
	Time  protocol.Time
	Total time.Duration
}

// Code implements codec.Codable.
func (p *CorrectionPoint) Code(c *codec.Coder) {
	codec.Int(c, &p.Time)
	codec.Duration(c, &p.Total)
}

// SumCorrections returns how much more than real time the corrections have advanced cluster time from start to end.
// It is negative if they have slowed it.
func (k *Clocks) SumCorrections(start, end protocol.Time) time.Duration {
	if count := len(k.Corrections); count == 0 || start >= min(end, k.Corrections[count-1].Time) {
		return 0
	}
	return k.getCorrectionTotal(end) - k.getCorrectionTotal(start)
}

// SubtractAge returns the cluster time that precedes now by the real time age, if no step is between them.
func (k *Clocks) SubtractAge(now protocol.Time, age time.Duration) protocol.Time {
	start := now.Add(-age)
	for range 8 { // Each iteration divides the error by at least 5.
		start = now.Add(-age - k.SumCorrections(start, now))
	}
	return start
}

func (k *Clocks) getCorrectionTotal(instant protocol.Time) time.Duration {
	points := k.Corrections
	next := sort.Search(len(points), func(index int) bool { return points[index].Time > instant })
	if next == 0 || next == len(points) {
		return points[max(next-1, 0)].Total
	}
	return interpolateTotal(points[next-1], points[next], instant)
}

func interpolateTotal(before, after CorrectionPoint, instant protocol.Time) time.Duration {
	share := float64(instant-before.Time) / float64(after.Time-before.Time)
	return (before.Total + time.Duration(share*float64(after.Total-before.Total))).Truncate(time.Microsecond)
}

// addCorrection records that the advance of cluster time from previous to now includes correction.
func (k *Clocks) addCorrection(previous, now protocol.Time, correction time.Duration) {
	var last CorrectionPoint
	if len(k.Corrections) > 0 {
		last = k.Corrections[len(k.Corrections)-1]
	}
	points := slices.Clone(k.Corrections)
	if last.Time < previous {
		points = append(points, CorrectionPoint{previous, last.Total})
	}
	k.Corrections = append(points, CorrectionPoint{now, last.Total + correction})
	for len(k.Corrections) > maxCorrectionPoints {
		index := k.findRedundantPoint(now)
		k.Corrections = slices.Delete(k.Corrections, index, index+1)
	}
}

// findRedundantPoint returns the inner point whose removal changes the ages at now by the smallest ratio.
func (k *Clocks) findRedundantPoint(now protocol.Time) (best int) {
	points, minRatio := k.Corrections, math.Inf(1)
	for index := 1; index < len(points)-1; index++ {
		point := points[index]
		deviation := (interpolateTotal(points[index-1], points[index+1], point.Time) - point.Total).Abs()
		age := max(now.Sub(point.Time)-k.SumSteps(point.Time, now), time.Millisecond)
		if ratio := float64(deviation) / float64(age); ratio < minRatio {
			best, minRatio = index, ratio
		}
	}
	return best
}
