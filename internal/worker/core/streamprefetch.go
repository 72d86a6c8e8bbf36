package core

import "github.com/floorguard/floorguard/internal/base/prefetch"

// PrefetchStream starts to load what Emit reads through the job.
func (j *Job) PrefetchStream() {
	prefetch.Value(j.stream)
	prefetch.Slice(j.attachments)
}

// PrefetchStreamEnd starts to load what an Emit of byteCount bytes writes. It reads what PrefetchStream loads.
func (j *Job) PrefetchStreamEnd(byteCount int) {
	if j.stream != nil {
		prefetch.Slice(getSpareCapacity(j.stream.Output, byteCount))
		prefetch.Slice(getSpareCapacity(j.delivery.marks, 1))
	}
}

func getSpareCapacity[T any](elements []T, maxCount int) []T {
	return elements[len(elements):min(len(elements)+maxCount, cap(elements))]
}
