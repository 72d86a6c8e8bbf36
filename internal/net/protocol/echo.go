package protocol

// EchoGeneration marks an empty ShardRequest that only tests its route. The process that leads the shard
// returns the header at once, without a step or a commit. Any other answer is a Reset.
const EchoGeneration = 0

// NewIdleCountsHeader returns the header of a ShardRequest that has only an empty Counts, and belongs to no session.
// A ShardReply with it asks the gateway to open a session and echo the Barrier. An echo request's Sequence is never 0.
func NewIdleCountsHeader(shard ShardID, gateway Incarnation) SessionHeader {
	return SessionHeader{Shard: shard, Gateway: gateway, Generation: EchoGeneration}
}

// IsIdleCounts reports whether the header is from NewIdleCountsHeader.
func (h *SessionHeader) IsIdleCounts() bool { return h.Generation == EchoGeneration && h.Sequence == 0 }
