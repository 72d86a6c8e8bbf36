package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

const (
	// AuthorityKeyFileName is the authority's private key. Nodes never need it.
	AuthorityKeyFileName = "ca-key.pem"
	// DefaultValidity is the default lifetime of a node certificate.
	DefaultValidity = 2 * 365 * 24 * time.Hour

	// authorityNamePrefix precedes the cluster ID in the authority's common name.
	authorityNamePrefix = "Floorguard cluster "
	authorityValidity   = 20 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for peers whose clocks run behind the issuer's.
	clockSkewAllowance = time.Hour
)

// Authority is a cluster's certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority generates a self-signed authority for the cluster with the given ID.
func NewAuthority(clusterID string) (*Authority, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityNamePrefix + clusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// LoadAuthority reads ca.pem and ca-key.pem from directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(
		filepath.Join(directory, AuthorityFileName),
		filepath.Join(directory, AuthorityKeyFileName),
	)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	return &Authority{certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// Save writes ca.pem and ca-key.pem to directory, creating it if necessary.
func (a *Authority) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(
		writeKey(filepath.Join(directory, AuthorityKeyFileName), a.key),
		writeCertificate(filepath.Join(directory, AuthorityFileName), a.certificate))
}

// Issue writes a credentials directory for identity. The hosts (DNS names or IP addresses) become
// subject alternative names, for clients such as curl that verify host names.
func (a *Authority) Issue(directory string, identity Identity, validity time.Duration, hosts ...string) error {
	return a.IssueLimited(directory, identity, Limits{}, validity, hosts...)
}

// IssueLimited is Issue for a worker's certificate with limits.
func (a *Authority) IssueLimited(
	directory string,
	identity Identity,
	limits Limits,
	validity time.Duration,
	hosts ...string,
) error {
	if err := errors.Join(identity.Validate(), limits.validate(identity.Role)); err != nil {
		return err
	}
	if validity <= 0 {
		return fmt.Errorf("certificate validity must be positive, got %s", validity)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		URIs:        []*url.URL{encodeAttributes(time.Now(), limits)},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := createCertificate(template, validity, a)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(
		writeCertificate(filepath.Join(directory, AuthorityFileName), a.certificate),
		writeKey(filepath.Join(directory, KeyFileName), key),
		writeCertificate(filepath.Join(directory, CertificateFileName), certificate))
}

// createCertificate generates a key and signs template with issuer, or with that key if issuer is nil.
func createCertificate(
	template *x509.Certificate,
	validity time.Duration,
	issuer *Authority,
) (*x509.Certificate, crypto.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

func writeCertificate(path string, certificate *x509.Certificate) error {
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), 0o644)
}

func writeKey(path string, key crypto.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}
