package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// protocolVersion is the first byte that each end sends. It never changes again: hello has the cluster versions.
const protocolVersion = 7

// hello follows protocolVersion and its own length. A later release may append fields, which a reader ignores.
type hello struct {
	Label       uint32
	Incarnation protocol.Incarnation
	Lineage     Lineage
	// ClusterVersion is the highest that the sender knows to be committed.
	ClusterVersion codec.ClusterVersion
	Software       Software
}

// Code implements codec.Codable.
func (h *hello) Code(c *codec.Coder) {
	codec.Uint(c, &h.Label)
	codec.Fixed64(c, &h.Incarnation)
	codec.Fixed64(c, &h.Lineage.Genesis)
	codec.Uint(c, &h.Lineage.Epoch)
	codec.Uint(c, &h.ClusterVersion)
	codec.Uint(c, &h.Software.NewestClusterVersion)
	codec.String(c, &h.Software.NodeName)
	codec.String(c, &h.Software.Release)
}

func writeHello(writer io.Writer, sent *hello) error {
	encoded := codec.Append([]byte{protocolVersion, 0, 0}, sent)
	binary.LittleEndian.PutUint16(encoded[1:], uint16(len(encoded)-3))
	_, err := writer.Write(encoded)
	return err
}

func readHello(reader io.Reader) (received hello, err error) {
	var prefix [3]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return received, err
	}
	if prefix[0] != protocolVersion {
		return received, fmt.Errorf("peer speaks protocol version %d, expected %d; "+
			"an upgrade from a release before 0.4.0 needs a full stop", prefix[0], protocolVersion)
	}
	encoded := make([]byte, binary.LittleEndian.Uint16(prefix[1:]))
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return received, err
	}
	decoder := codec.NewDecoder(encoded)
	received.Code(&decoder)
	return received, decoder.Err()
}

func (e *Endpoint) exchangeHellos(conn *Conn, label uint32, isOutbound bool) (peerLabel uint32, err error) {
	if err := e.Lineage.checkRole(conn.Peer.Role); err != nil {
		return 0, err
	}
	lineage, _ := e.Lineage.getLineage()
	conn.versions = e.GetVersions()
	conn.announcedVersion = conn.versions.Get()
	sent := hello{label, e.Incarnation, lineage, conn.announcedVersion, conn.versions.GetSoftware()}
	if err := writeHello(conn.tls, &sent); err != nil {
		return 0, err
	}
	received, err := readHello(conn.tls)
	if err != nil {
		return 0, err
	}
	conn.PeerIncarnation, conn.PeerSoftware = received.Incarnation, received.Software
	if err := e.Lineage.checkPeer(conn.Peer, received.Lineage, isOutbound); err != nil {
		return 0, err
	}
	// A restore can lower the version, so a guard of an earlier epoch proves nothing.
	isAuthoritative := conn.Peer.Role == pki.RoleGuard && isOutbound && received.Lineage.Epoch >= lineage.Epoch
	return received.Label, conn.versions.checkPeer(conn, received.ClusterVersion, isAuthoritative)
}
