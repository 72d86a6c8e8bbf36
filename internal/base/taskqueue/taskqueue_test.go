package taskqueue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/taskqueue"
)

func TestTasksRunOnceAndInOrder(t *testing.T) {
	for _, hasHelper := range []bool{false, true} {
		queue := taskqueue.New()
		if hasHelper {
			go queue.RunHelper(t.Context())
		}
		var results, expected []int
		for round := range 20 {
			queue.StartSharing()
			for range 10 * round { // The later rounds exceed the queue's capacity.
				number := len(expected)
				expected = append(expected, number)
				queue.Add(func() { results = append(results, number) })
			}
			if round%2 == 0 {
				queue.StopSharing()
			}
			queue.WaitForAll()
			queue.StopSharing()
			require.Equal(t, expected, results)
		}
	}
}

func TestWaitOutlastsASlowTaskOnTheHelper(t *testing.T) {
	queue := taskqueue.New()
	started := make(chan struct{})
	finishedCount := 0
	go queue.RunHelper(t.Context())
	queue.StartSharing()
	defer queue.StopSharing()
	queue.Add(func() {
		close(started)
		time.Sleep(5 * time.Millisecond)
		finishedCount++
	})
	<-started
	queue.Wait(queue.Add(func() { finishedCount++ }))
	require.Equal(t, 2, finishedCount)
}

func TestHelperRunsTasksWithoutWait(t *testing.T) {
	queue, finished := taskqueue.New(), make(chan struct{})
	go queue.RunHelper(t.Context())
	queue.StartSharing()
	defer queue.StopSharing()
	queue.Add(func() { close(finished) })
	<-finished
}
