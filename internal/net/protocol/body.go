package protocol

import "github.com/floorguard/floorguard/internal/net/codec"

// A request body of LargeBodyBytes or more precedes its Dispatch in blocks, which the gateway sends only as fast as
// the link carries them. Other frames pass between the blocks, and the answers show that the worker is reachable.
// A smaller body is sent in the same way while the link has a backlog.

// BodyBlockBytes is the most data in one BodyBlock.
const BodyBlockBytes = 64 << 10

// MaxBodyBytes limits the body that a worker assembles from blocks.
const MaxBodyBytes = 64 << 20

// BodyBlock (gateway to worker) is the next part of the Body of the Dispatch with that Handle, which follows the last
// part on the same connection. A Detach discards the parts. The worker answers each at once, with a FrameBodyAck.
type BodyBlock struct {
	Handle uint64
	// RemainingBytes is the length of the body that follows Data.
	RemainingBytes uint32
	Data           []byte
}

// Code implements codec.Codable.
func (b *BodyBlock) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &b.Handle)
	codec.Uint(c, &b.RemainingBytes)
	codec.Bytes(c, &b.Data)
}
