package admin

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// sharedStatus builds one status at a time for all waiting requests with one token. Each build asks every guard, so
// one for each of many concurrent requests would starve this guard's leaderships.
type sharedStatus struct {
	startedCount atomic.Uint64
	lock         *semaphore.Weighted // protects the fields below
	latest       *Status
	// latestToken was sent to the other guards, which refuse it if it was revoked meanwhile. So no other token shares.
	latestToken string
}

func newSharedStatus() *sharedStatus { return &sharedStatus{lock: semaphore.NewWeighted(1)} }

// getStatus returns the result of a call of build that started after this call, which the caller must not modify.
// singleflight would join an earlier call, whose status could lack a change that the caller has seen confirmed.
func (s *sharedStatus) getStatus(ctx context.Context, token string, build func() *Status) (*Status, error) {
	startedCount := s.startedCount.Load()
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.lock.Release(1)
	if s.startedCount.Load() == startedCount || s.latestToken != token {
		s.startedCount.Add(1)
		s.latest = build()
		s.latestToken = token
	}
	return s.latest, nil
}
