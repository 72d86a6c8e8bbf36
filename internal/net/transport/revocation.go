package transport

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// frameRevocations carries all protocol.Revocations that a guard knows. It is the first frame of each of the guard's
// connections, and is repeated after each change, so it also reaches a guard whose replica lags. Conn.Read consumes it.
const frameRevocations protocol.Frame = 254

// sendRevocations does nothing unless this node is a guard, and the connection is framed.
func (w *expiryWatcher) sendRevocations() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	credentials := w.endpoint.Credentials
	revocations := credentials.Revocations.Get()
	if w.isFramed && len(revocations) > 0 && credentials.GetIdentity().Role == pki.RoleGuard {
		w.conn.Send(frameRevocations, codec.Message{Value: &revocations})
	}
}

func (w *expiryWatcher) handleRevocations(payload []byte) error {
	if role := w.conn.Peer.Role; role != pki.RoleGuard {
		return fmt.Errorf("a %s may not send revocations", role)
	}
	var revocations protocol.Revocations
	if err := codec.Decode(payload, codec.Message{Value: &revocations}); err != nil {
		return fmt.Errorf("decoding revocations: %w", err)
	}
	w.endpoint.Credentials.Revocations.Add(revocations)
	return nil
}
