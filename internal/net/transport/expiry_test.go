package transport_test

import (
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestConnectionEndsUnlessItsCertificateIsRenewed(t *testing.T) {
	const validity = 3 * time.Second // A certificate's times are whole seconds.
	for _, expiringRole := range []pki.Role{pki.RoleGateway, pki.RoleWorker} {
		for _, renewal := range []string{"none", "valid", "other authority"} {
			t.Run(string(expiringRole)+"/"+renewal, func(t *testing.T) {
				t.Parallel()
				authority, err := pki.NewAuthority("test")
				require.NoError(t, err)
				directory := t.TempDir()
				issue := func(role pki.Role, validity time.Duration) {
					identity := pki.Identity{Role: role, Name: "node"}
					require.NoError(t, authority.Issue(filepath.Join(directory, string(role)), identity, validity))
				}
				endpoints := map[pki.Role]*transport.Endpoint{}
				for _, role := range []pki.Role{pki.RoleGateway, pki.RoleWorker} {
					issue(role, time.Hour)
					if role == expiringRole {
						issue(role, validity)
					}
					credentials, err := pki.Load(filepath.Join(directory, string(role)))
					require.NoError(t, err)
					endpoints[role] = &transport.Endpoint{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
				}
				expiry := endpoints[expiringRole].Credentials.GetExpiry()
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				go endpoints[pki.RoleWorker].Serve(t.Context(), listener, transport.Server{Roles: pki.Roles,
					HandleConn: func(conn *transport.Conn) {
						for frame, payload, err := conn.Read(); err == nil; frame, payload, err = conn.Read() {
							conn.Send(frame, transport.Raw(payload))
						}
					}})
				conn, err := endpoints[pki.RoleGateway].Dial(t.Context(), listener.Addr().String(), pki.RoleWorker)
				require.NoError(t, err)
				defer conn.Close()

				if renewal == "other authority" {
					authority, err = pki.NewAuthority("other")
					require.NoError(t, err)
				}
				if renewal != "none" {
					issue(expiringRole, time.Hour)
				}
				for err == nil && time.Since(expiry) < time.Second {
					time.Sleep(10 * time.Millisecond)
					conn.Send(protocol.FramePing, transport.Raw("payload"))
					var frame protocol.Frame
					if frame, _, err = conn.Read(); err == nil {
						require.Equal(t, protocol.FramePing, frame)
					}
				}
				require.Equal(t, renewal == "valid", err == nil, "error: %v", err)
				require.False(t, time.Now().Before(expiry), "the connection ended early")
			})
		}
	}
}
