package generator

import (
	"crypto/mlkem"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

func TestNullKeysAreUsedOnlyForTheScenariosOwnClusterOnLoopback(t *testing.T) {
	for _, test := range []struct {
		url                    string
		isOwnCluster, expected bool
	}{{"https://127.0.0.1:1", true, true}, {"https://127.0.0.1:1", false, false}, {"https://192.0.2.1:1", true, false}} {
		p, err := newPool(test.url, &tls.Config{NextProtos: []string{"h2"}}, test.isOwnCluster) // It connects to nothing.
		require.NoError(t, err)
		layer := startTLS(p)
		_, usesNullKeys := layer.client.(*nullKeyClient)
		layer.stopHandshake()
		require.Equal(t, test.expected, usesNullKeys, "%+v", test)
	}
}

// bufferedConn is the server's end of a tlsLayer. It passes on its output one byte at a time.
type bufferedConn struct {
	net.Conn
	layer    *tlsLayer
	received []byte
}

func (c *bufferedConn) Read(buffer []byte) (int, error) {
	count := copy(buffer, c.layer.output)
	c.layer.output = c.layer.output[count:]
	return count, nil
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	plaintext := make([]byte, maxRecordBytes)
	for _, value := range data {
		c.layer.input = []byte{value}
		if !c.layer.isEstablished {
			c.layer.resumeHandshake()
		} else if count, err := c.layer.client.Read(plaintext); err == nil {
			c.received = append(c.received, plaintext[:count]...)
		} else if err != eventloop.ErrWouldBlock {
			return 0, err
		}
	}
	return len(data), nil
}

func TestServerComputesAFullHybridHandshakeForNullKeys(t *testing.T) {
	source := httptest.NewTLSServer(nil) // only for its certificate
	defer source.Close()
	conn := &bufferedConn{layer: startTLS(&pool{tlsConfig: &tls.Config{NextProtos: []string{"h2"}}, usesNullKeys: true})}
	server := tls.Server(conn, &tls.Config{Certificates: source.TLS.Certificates, NextProtos: []string{"h2"}})
	require.NoError(t, server.Handshake())
	state := server.ConnectionState()
	require.Equal(t, tls.X25519MLKEM768, state.CurveID)
	require.Equal(t, "h2", state.NegotiatedProtocol)
	require.False(t, state.DidResume)

	expected := slices.Repeat([]byte("0123456789"), maxRecordBytes/4)
	_, err := server.Write(expected)
	require.NoError(t, err)
	require.Equal(t, expected, conn.received)
}

func FuzzNullKeyHandshake(f *testing.F) {
	const shareBytes = mlkem.CiphertextSize768 + x25519Bytes
	serverHello := append(encodeUint16s(extensionKeyShare, 4+shareBytes, int(tls.X25519MLKEM768), shareBytes),
		make([]byte, shareBytes)...)
	f.Add(slices.Concat([]byte{recordHandshake, 3, 3}, encodeVector(serverHello), []byte{recordData, 3, 3, 0, 1, 0}))
	f.Add([]byte{recordData, 3, 3, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		layer := startTLS(&pool{tlsConfig: &tls.Config{NextProtos: []string{"h2"}}, usesNullKeys: true})
		defer layer.stopHandshake()
		layer.input = input
		layer.resumeHandshake()
		require.False(t, layer.isEstablished, "the input has no valid Finished message")
	})
}
