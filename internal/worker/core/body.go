package core

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// appendBodyBlock keeps a part of a body until its Dispatch or Detach.
func (s *Session) appendBodyBlock(block *protocol.BodyBlock) error {
	body := s.bodies[block.Handle]
	totalBytes := len(body) + len(block.Data) + int(block.RemainingBytes)
	if totalBytes > protocol.MaxBodyBytes {
		return fmt.Errorf("body of %d bytes exceeds the limit of %d", totalBytes, protocol.MaxBodyBytes)
	}
	if s.bodies == nil {
		s.bodies = map[uint64][]byte{}
	}
	s.bodies[block.Handle] = append(bufferpool.Grow(body, totalBytes-len(body)), block.Data...)
	s.send(protocol.FrameBodyAck, emptyPayload{})
	return nil
}

func (s *Session) releaseBody(handle uint64) {
	bufferpool.Release(s.bodies[handle])
	delete(s.bodies, handle)
}

// TakeBody returns the body of Executor.Start in a buffer that the caller owns, and may pass to bufferpool.Release.
// It copies nothing if the job starts at the end of its upload.
func (j *Job) TakeBody(body []byte) []byte {
	if source := j.uploadSource; source.session != nil {
		if uploaded, isUploaded := source.session.bodies[source.handle]; isUploaded {
			delete(source.session.bodies, source.handle)
			return uploaded
		}
	}
	return append(bufferpool.Grow(nil, len(body)), body...)
}
