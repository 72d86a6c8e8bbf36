package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Renewal presents a new certificate on an established connection, which TLS 1.3 in Go cannot do.
type Renewal struct {
	Certificate []byte // DER
	// Signature, by the certificate's key, covers the connection's exported keying material (RFC 8446,
	// section 7.5) and the certificate, so it is valid on that connection only.
	Signature []byte
}

// Code implements codec.Codable.
func (r *Renewal) Code(c *codec.Coder) {
	codec.Bytes(c, &r.Certificate)
	codec.Bytes(c, &r.Signature)
}

func getSignedMessage(state *tls.ConnectionState, certificate []byte) ([]byte, error) {
	return state.ExportKeyingMaterial("EXPORTER-floorguard-certificate-renewal", certificate, sha256.Size)
}

// SignRenewal returns the current certificate for the connection of state, and its expiry.
func (c *Credentials) SignRenewal(state *tls.ConnectionState) (*Renewal, time.Time, error) {
	certificate := c.getKeyMaterial().certificate
	message, err := getSignedMessage(state, certificate.Leaf.Raw)
	if err != nil {
		return nil, time.Time{}, err
	}
	signer, hash := certificate.PrivateKey.(crypto.Signer), crypto.SHA256
	if _, isEd25519 := signer.Public().(ed25519.PublicKey); isEd25519 {
		hash = 0 // Ed25519 hashes the message itself.
	}
	signature, err := crypto.SignMessage(signer, rand.Reader, message, hash)
	return &Renewal{Certificate: certificate.Leaf.Raw, Signature: signature}, certificate.Leaf.NotAfter, err
}

// VerifyRenewal checks that the peer of state holds the key of a valid certificate with its present
// identity and limits, and returns the expiry of that certificate.
func (c *Credentials) VerifyRenewal(state *tls.ConnectionState, renewal *Renewal) (time.Time, error) {
	certificate, err := x509.ParseCertificate(renewal.Certificate)
	if err != nil {
		return time.Time{}, err
	}
	if actual, expected := getCertificateIdentity(certificate), GetPeerIdentity(*state); actual != expected {
		return time.Time{}, fmt.Errorf("renewed certificate is of %v, expected %v", actual, expected)
	}
	if actual, expected := GetLimits(certificate), GetLimits(state.PeerCertificates[0]); !actual.isEqual(expected) {
		return time.Time{}, fmt.Errorf("renewed certificate has the limits %v, expected %v", actual, expected)
	}
	message, err := getSignedMessage(state, renewal.Certificate)
	if err != nil {
		return time.Time{}, err
	}
	algorithm := x509.ECDSAWithSHA256
	switch certificate.PublicKey.(type) {
	case *rsa.PublicKey:
		algorithm = x509.SHA256WithRSA
	case ed25519.PublicKey:
		algorithm = x509.PureEd25519
	}
	return certificate.NotAfter, errors.Join(
		c.verifyPeer([]*x509.Certificate{certificate}, x509.ExtKeyUsageClientAuth, Roles),
		certificate.CheckSignature(algorithm, message, renewal.Signature),
	)
}
