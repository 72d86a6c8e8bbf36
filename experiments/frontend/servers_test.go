//go:build linux

package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/experiments/frontend/coalesce"
)

func TestEveryFrontEndAnswersOnOneConnection(t *testing.T) {
	backend := &backend{coalescer: coalesce.New(0)}
	go backend.run()
	for name, serve := range frontEnds {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = serve(listener, backend) }()
		ctx, cancel := context.WithCancel(t.Context())
		var completed atomic.Int64
		result := make(chan error)
		go func() { result <- sendRequests(ctx, listener.Addr().String(), &completed) }()
		require.Eventually(t, func() bool { return completed.Load() >= 3 }, time.Minute, time.Millisecond, name)
		cancel()
		require.NoError(t, <-result, name)
		require.NoError(t, listener.Close())
	}
}
