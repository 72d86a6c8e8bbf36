package routing

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// GetTuning returns a group's replication settings. No request waits for the control group, so it
// has half the heartbeats of a shard and twice the least failure timeout.
func GetTuning(group uint32, segmentBytes int64) core.Tuning {
	tuning := core.Tuning{SegmentBytes: segmentBytes}
	if group == protocol.ControlGroup {
		tuning.HeartbeatInterval, tuning.MaxSilence = 20*time.Millisecond, 400*time.Millisecond
	}
	return tuning
}
