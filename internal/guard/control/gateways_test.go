package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func (c *cluster) registerGateway(id protocol.Incarnation, name, endpoint string) protocol.GatewayRegistration {
	registration := protocol.GatewayRegistration{
		Incarnation: id, Name: name, Endpoint: endpoint, IsListening: endpoint != "",
		Windows: protocol.WindowSpan{First: c.now.Window()},
	}
	c.sendRegistration(registration)
	return registration
}

func (c *cluster) sendRegistration(registration protocol.GatewayRegistration) {
	c.leader.HandleGatewayRegistration(registration)
	require.NoError(c.t, c.step(nil))
}

func (c *cluster) listOpenGateways() (ids []protocol.Incarnation) {
	for _, registration := range c.catalog.Gateways {
		if registration.IsOpen() {
			ids = append(ids, registration.Incarnation)
		}
	}
	return ids
}

func TestOnlyARestartOnTheSameEndpointClosesARegistration(t *testing.T) {
	c := newCluster(t, 1, 0)
	first := c.registerGateway(1, "a", "host-1 :80")
	c.registerGateway(2, "a", "host-2 :80")
	c.registerGateway(3, "b", "host-1 :80")
	c.registerGateway(4, "a", "")
	c.run(time.Hour)
	require.Equal(t, []protocol.Incarnation{1, 2, 3, 4}, c.listOpenGateways())

	c.registerGateway(4, "a", "host-1 :80")
	require.Equal(t, []protocol.Incarnation{2, 3, 4}, c.listOpenGateways())
	require.Equal(t, c.now.Window(), c.catalog.Gateways.Find(1).Windows.Last)

	c.sendRegistration(first) // It still drains its connections.
	require.Equal(t, []protocol.Incarnation{1, 2, 3, 4}, c.listOpenGateways())
}

func TestRestartClosesTheRegistrationOfAGatewayThatDiedBeforeItListened(t *testing.T) {
	c := newCluster(t, 1, 0)
	listening := c.registerGateway(1, "a", "host-1 :80")
	starting := listening
	starting.Incarnation, starting.IsListening = 2, false
	c.sendRegistration(starting)
	require.Equal(t, []protocol.Incarnation{1, 2}, c.listOpenGateways(), "gateway 1 may still have the port")

	successor := c.registerGateway(3, "a", "host-1 :80")
	require.Equal(t, []protocol.Incarnation{3}, c.listOpenGateways())
	starting.Incarnation = 3
	c.sendRegistration(starting) // It was delayed.
	require.Equal(t, &successor, c.catalog.Gateways.Find(3))
}

func TestDelayedRegistrationReopensNoFinalOne(t *testing.T) {
	c := newCluster(t, 1, 0)
	open := c.registerGateway(1, "a", "host-1 :80")
	final := open
	final.Windows.Last, final.IsFinal = c.now.Window(), true
	c.leader.HandleGatewayRegistration(final)
	c.sendRegistration(open)
	c.sendRegistration(open)
	require.Equal(t, &final, c.catalog.Gateways.Find(1))
	c.run(6 * time.Minute)
	require.Empty(t, c.catalog.Gateways)
}

func TestRetiredGatewayThatReturnsIsExpectedAgain(t *testing.T) {
	c := newCluster(t, 1, 0)
	registration, ids := c.registerGateway(1, "a", "host-1 :80"), []protocol.Incarnation{1}
	c.run(time.Hour)
	require.ErrorContains(t, c.step(control.RetireGateways(ids, c.now.Add(time.Minute))), "in the future")
	require.ErrorContains(t, c.step(control.RetireGateways(ids, c.now.Add(-2*time.Hour))), "before the start")
	stoppedAt := c.now.Add(-time.Minute)
	require.NoError(t, c.step(control.RetireGateways(ids, stoppedAt)))
	require.Equal(t, stoppedAt.Window(), c.catalog.Gateways.Find(1).Windows.Last)
	c.sendRegistration(registration)
	require.Equal(t, &registration, c.catalog.Gateways.Find(1))
}
