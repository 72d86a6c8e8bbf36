// Package measure has the histogram and the process counters that the benchmarks share.
package measure

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/prometheus/procfs"
)

// subBucketBits gives a Histogram 32 buckets for each power of two.
const subBucketBits = 5

// Histogram counts durations in microseconds. A quantile reads at most 3.2% too high.
type Histogram struct{ Buckets [1024]uint64 }

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	h.Buckets[min(shift<<subBucketBits+int(microseconds>>shift), len(h.Buckets)-1)]++
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
}

// GetCount returns the count of durations.
func (h *Histogram) GetCount() (total uint64) {
	for _, count := range h.Buckets {
		total += count
	}
	return total
}

// GetQuantile returns the upper bound of the bucket that holds the quantile, or 0 without counts.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := quantile * float64(h.GetCount())
	for index, count := range h.Buckets {
		remaining -= float64(count)
		if remaining <= 0 && count > 0 {
			shift := max(index>>subBucketBits-1, 0)
			return time.Duration(index-shift<<subBucketBits+1) << shift * time.Microsecond
		}
	}
	return 0
}

// String lists the main quantiles in milliseconds.
func (h *Histogram) String() string {
	get := func(quantile float64) float64 { return h.GetQuantile(quantile).Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms", get(0.5), get(0.99), get(0.999), get(1))
}

// ReadCPUTime returns the user and system time of Linux processes.
func ReadCPUTime(pids ...int) (total time.Duration, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total, nil
}

// ReadAnonymousMemory returns the RssAnon of a Linux process in bytes.
func ReadAnonymousMemory(pid int) (byteCount uint64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.RssAnon, err
}
