package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestResumePeriodPrecedesThePongAndEndsDespiteRepeatedPauses(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	link := h.startRunning(newRequest(assuredTenant))
	var frames []protocol.Frame
	h.handleWorkerFrame = func(frame protocol.Frame, _ codec.Codable) { frames = append(frames, frame) }
	h.time += time.Second
	require.NoError(t, h.Workers.HandleWorkerFrame(h.time, link, protocol.FramePing, nil))
	require.Equal(t, []protocol.Frame{protocol.FrameResumeStart, protocol.FramePong}, frames)
	h.runFor(200 * time.Millisecond)
	require.NotContains(t, frames, protocol.FrameResumeEnd)
	h.time += time.Second
	h.runFor(100 * time.Millisecond)
	require.Contains(t, frames, protocol.FrameResumeEnd)
}

func TestLaterPauseShortensTheResumePeriodToAQuarterOfThatPause(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startRunning(newRequest(assuredTenant))
	var frames []protocol.Frame
	h.handleWorkerFrame = func(frame protocol.Frame, _ codec.Codable) { frames = append(frames, frame) }
	h.time += 4 * time.Second
	h.runFor(30 * time.Millisecond)
	h.time += time.Second
	h.runFor(200 * time.Millisecond)
	require.Contains(t, frames, protocol.FrameResumeStart)
	require.NotContains(t, frames, protocol.FrameResumeEnd)
	h.runFor(100 * time.Millisecond)
	require.Contains(t, frames, protocol.FrameResumeEnd)
}
