package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ErrNewEpoch ends a node whose state is of a history that a restore has replaced. The process then starts again.
var ErrNewEpoch = errors.New("the cluster has started a new epoch")

// NewEpochError is ErrNewEpoch with what the node's next start needs to find the cluster.
type NewEpochError struct {
	// DiscoveredGuards are the addresses of the current guards that are not in the node's configuration.
	DiscoveredGuards []string
	// IsRestartRequired makes even a stopping node start again, because no other process will serve its results.
	IsRestartRequired bool
}

func (e *NewEpochError) Error() string { return ErrNewEpoch.Error() }
func (e *NewEpochError) Unwrap() error { return ErrNewEpoch }

// Lineage names the history that a node's state belongs to. Every handshake compares it.
type Lineage struct {
	// Genesis is a hash of the cluster's first state, or 0 while the node knows none.
	Genesis uint64
	Epoch   protocol.ClusterEpoch
}

// LineageTracker holds a node's Lineage. A guard sets its own. A gateway or a worker takes that of the first
// guard that it dials, and keeps it for the life of the process. It is safe for concurrent use.
type LineageTracker struct {
	isGuard bool

	mutex   sync.Mutex // protects the fields below
	lineage Lineage
	// isAdopted is set once a guard's data are known to be those of its certificate's cluster. Until
	// then it accepts only guards with the same Genesis.
	isAdopted bool
	epochEnd  context.Context
	endEpoch  context.CancelFunc
}

// NewFollowerTracker returns the tracker of a gateway or a worker.
func NewFollowerTracker() *LineageTracker {
	t := new(LineageTracker)
	t.epochEnd, t.endEpoch = context.WithCancel(context.Background())
	return t
}

// NewGuardTracker returns the tracker of a guard whose data began with genesis.
func NewGuardTracker(genesis uint64) *LineageTracker {
	t := NewFollowerTracker()
	t.isGuard, t.lineage.Genesis = true, genesis
	return t
}

// Adopt lets a guard serve gateways, workers and empty guards.
func (t *LineageTracker) Adopt() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isAdopted = true
}

// RaiseEpoch sets a guard's epoch if it is later. That closes the connections of gateways and workers,
// which learn the epoch from their next handshake.
func (t *LineageTracker) RaiseEpoch(epoch protocol.ClusterEpoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch > t.lineage.Epoch {
		t.endEpoch()
		t.lineage.Epoch = epoch
		t.epochEnd, t.endEpoch = context.WithCancel(context.Background())
	}
}

// GetEpochEnd returns a channel that is closed once a gateway or a worker has dialed a guard of a later epoch.
func (t *LineageTracker) GetEpochEnd() <-chan struct{} {
	_, epochEnd := t.getLineage()
	return epochEnd.Done()
}

// HasEpochEnded reports whether the channel of GetEpochEnd is closed.
func (t *LineageTracker) HasEpochEnded() bool {
	_, epochEnd := t.getLineage()
	return epochEnd.Err() != nil
}

// WithEpochEnd returns a child of parent that is also cancelled when the channel of GetEpochEnd closes.
func (t *LineageTracker) WithEpochEnd(parent context.Context) (context.Context, context.CancelFunc) {
	_, epochEnd := t.getLineage()
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(epochEnd, cancel)
	return ctx, func() { stop(); cancel() }
}

// getLineage also returns a context that ends with the lineage's epoch. A nil tracker knows no lineage.
func (t *LineageTracker) getLineage() (Lineage, context.Context) {
	if t == nil {
		return Lineage{}, context.Background()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lineage, t.epochEnd
}

// checkRole precedes this node's hello, so that no gateway or worker takes a lineage that is not adopted.
func (t *LineageTracker) checkRole(role pki.Role) error {
	if t == nil || !t.isGuard || role == pki.RoleGuard {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isAdopted {
		return fmt.Errorf("this guard serves no %s until a majority of guards has confirmed its data directory", role)
	}
	return nil
}

// checkPeer returns why this node must not exchange messages with a peer, or nil. Only a guard that this node has
// dialed can set or end its epoch. Any other may run a copy of the cluster's data, such as a restored backup.
func (t *LineageTracker) checkPeer(peer pki.Identity, other Lineage, isOutbound bool) error {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.lineage
	switch {
	case own.Genesis == 0:
		if peer.Role == pki.RoleGuard && isOutbound {
			t.lineage = other
		} else if peer.Role == pki.RoleGuard && other.Genesis != 0 {
			return fmt.Errorf("this node accepts no connection from %s until it has reached one of its guards", peer.Name)
		}
	case other.Genesis == 0:
		if t.isGuard && !t.isAdopted {
			return errors.New("this guard serves no empty guard until a majority has confirmed its data directory")
		}
	case other.Genesis != own.Genesis:
		return fmt.Errorf("%s and this node have the data of different clusters (genesis %016x and %016x); "+
			"the one that differs from the majority is on another cluster's --data-dir", peer.Name, other.Genesis, own.Genesis)
	case t.isGuard || other.Epoch == own.Epoch: // The replication protocol compares the epochs of guards.
	default:
		if peer.Role == pki.RoleGuard && isOutbound && other.Epoch > own.Epoch {
			t.endEpoch()
		}
		return fmt.Errorf("%s is in epoch %d, and this node in epoch %d", peer.Name, other.Epoch, own.Epoch)
	}
	return nil
}
