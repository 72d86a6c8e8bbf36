package guardlink

import "github.com/floorguard/floorguard/internal/net/protocol"

// UpdatePadding prepares the previous heartbeats for reuse. Every other one tests the link with a full packet in each
// direction. Those with shouldPing follow an unanswered one, and get no padding, because the guards may be busy.
func UpdatePadding(heartbeats *protocol.Heartbeats, shouldPing bool) {
	heartbeats.Padding, heartbeats.RequestsPadding = nil, !shouldPing && !heartbeats.RequestsPadding
	if heartbeats.RequestsPadding {
		heartbeats.Padding = protocol.LinkPadding
	}
}
