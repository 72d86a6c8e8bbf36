package replication

import (
	"context"
	"errors"
	"net"
)

// Group is one running replica.
type Group struct{}

// Bootstrap creates a replica of a new group.
func Bootstrap(string, BootstrapConfig) error { return errors.ErrUnsupported }

// Open starts a replica.
func Open(Config) (*Group, error) { return nil, errors.ErrUnsupported }

func (g *Group) Propose(epoch uint64, data []byte)        {}
func (g *Group) Receive(from MemberID, message []byte)    {}
func (g *Group) ServeStream(from MemberID, conn net.Conn) {}
func (g *Group) ReportDisconnect(peer MemberID)           {}
func (g *Group) Status() Status                           { return Status{} }
func (g *Group) Close() error                             { return errors.ErrUnsupported }
func (g *Group) Flush(context.Context) error              { return errors.ErrUnsupported }
func (g *Group) SealSegment(context.Context) error        { return errors.ErrUnsupported }
func (g *Group) TransferLeadership(ctx context.Context, to MemberID) error {
	return errors.ErrUnsupported
}
func (g *Group) AddMember(ctx context.Context, id MemberID, voter bool) error {
	return errors.ErrUnsupported
}
func (g *Group) RemoveMember(ctx context.Context, id MemberID) error { return errors.ErrUnsupported }
