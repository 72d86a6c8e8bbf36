package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// File names in a credentials directory.
const (
	AuthorityFileName   = "ca.pem"
	CertificateFileName = "cert.pem"
	KeyFileName         = "key.pem"
)

// Credentials is a node's certificate, private key and trusted authorities. Every handshake checks
// the files for changes, so a rotation needs no restart. It is safe for concurrent use.
type Credentials struct {
	// Revocations applies to every peer that these credentials verify.
	Revocations RevocationList

	directory string
	identity  Identity

	mutex    sync.Mutex   // protects the fields below
	versions fileVersions // of the files that current was read from
	current  *keyMaterial
	// loggedVersions is of the last files whose failed reload was logged.
	loggedVersions fileVersions
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

type fileVersions [3]struct{ modifiedNanos, size int64 }

// Load reads ca.pem, cert.pem and key.pem from directory.
func Load(directory string) (*Credentials, error) {
	versions := readFileVersions(directory)
	material, err := readKeyMaterial(directory)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	identity := getCertificateIdentity(material.certificate.Leaf)
	return &Credentials{directory: directory, identity: identity, versions: versions, current: material}, nil
}

// GetIdentity returns the role and name in the node's certificate. A reload never changes it.
func (c *Credentials) GetIdentity() Identity { return c.identity }

// GetExpiry returns the time at which the current certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.getKeyMaterial().certificate.Leaf.NotAfter }

// GetLimits returns the limits in the current certificate.
func (c *Credentials) GetLimits() Limits { return GetLimits(c.getKeyMaterial().certificate.Leaf) }

// GetClusterID returns the ID of the cluster that issued the certificate, or "" if 'init' did not create its authority.
func (c *Credentials) GetClusterID() string {
	if id, found := strings.CutPrefix(c.getKeyMaterial().certificate.Leaf.Issuer.CommonName, authorityNamePrefix); found {
		return id
	}
	return ""
}

// ServerConfig returns a configuration that accepts only clients with one of the allowed roles.
func (c *Credentials) ServerConfig(allowed ...Role) *tls.Config {
	config := c.GetAnonymousServerConfig()
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection verifies it against the reloaded authorities.
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.VerifyClient(state, allowed...) }
	return config
}

// GetOptionalClientServerConfig returns a configuration that accepts every client, and asks for a certificate of the
// cluster. That is unverified until VerifyClient.
func (c *Credentials) GetOptionalClientServerConfig() *tls.Config {
	config := c.GetAnonymousServerConfig()
	config.ClientAuth = tls.RequestClientCert
	config.ClientCAs = c.getKeyMaterial().authorities // A browser then offers no unrelated certificate.
	return config
}

// VerifyClient returns an error unless the client sent a valid certificate with one of the allowed roles.
func (c *Credentials) VerifyClient(state tls.ConnectionState, allowed ...Role) error {
	return c.verifyPeer(state.PeerCertificates, x509.ExtKeyUsageClientAuth, allowed)
}

func (c *Credentials) verifyPeer(chain []*x509.Certificate, usage x509.ExtKeyUsage, allowed []Role) error {
	if err := verifyChain(chain, c.getKeyMaterial().authorities, usage, allowed); err != nil {
		return err
	}
	return c.Revocations.checkCertificate(chain[0])
}

// GetAnonymousServerConfig returns a configuration that requests no client certificate, for a server
// that authenticates its clients with tokens.
func (c *Credentials) GetAnonymousServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.getKeyMaterial().certificate, nil
		},
	}
}

// GetClientConfig returns a configuration that presents the node's certificate and accepts only a
// server with the expected role. It does not verify the host name.
func (c *Credentials) GetClientConfig(expected Role) *tls.Config {
	config := newClientConfig(func(state tls.ConnectionState) error {
		return c.verifyPeer(state.PeerCertificates, x509.ExtKeyUsageServerAuth, []Role{expected})
	})
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.getKeyMaterial().certificate, nil
	}
	return config
}

// LoadAnonymousClientConfig returns a configuration that presents no certificate and accepts only
// a server with the expected role, signed by an authority in authorityFile.
func LoadAnonymousClientConfig(authorityFile string, expected Role) (*tls.Config, error) {
	authorities, err := readAuthorities(authorityFile)
	if err != nil {
		return nil, err
	}
	return newClientConfig(func(state tls.ConnectionState) error {
		return verifyChain(state.PeerCertificates, authorities, x509.ExtKeyUsageServerAuth, []Role{expected})
	}), nil
}

func newClientConfig(verifyConnection func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection replaces the host name check with a role check.
		VerifyConnection:   verifyConnection,
	}
}

func verifyChain(chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage, allowed []Role) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil {
		return fmt.Errorf("certificate %q is not valid for this cluster: %w", chain[0].Subject.CommonName, err)
	}
	if identity := getCertificateIdentity(chain[0]); !slices.Contains(allowed, identity.Role) {
		return fmt.Errorf("certificate %q has role %q, expected one of %v", identity.Name, identity.Role, allowed)
	}
	return nil
}

// getKeyMaterial reloads the files if they changed. It keeps the previous material while the files
// are invalid, as they are between the writes of cert.pem and key.pem. Each call tries again, because
// the cause of a failure, such as a file's owner or a lack of descriptors, can end without a change of the files.
func (c *Credentials) getKeyMaterial() *keyMaterial {
	versions := readFileVersions(c.directory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if versions == c.versions {
		return c.current
	}
	material, err := readKeyMaterial(c.directory)
	if err == nil {
		if identity := getCertificateIdentity(material.certificate.Leaf); identity != c.identity {
			err = fmt.Errorf("identity changed from %v to %v", c.identity, identity)
		}
	}
	if err != nil {
		if versions != c.loggedVersions {
			c.loggedVersions = versions
			slog.Warn("credentials reload failed; keeping the previous certificate", "directory", c.directory, "error", err)
		}
		return c.current
	}
	c.versions, c.current = versions, material
	return material
}

func readFileVersions(directory string) (versions fileVersions) {
	for index, name := range []string{AuthorityFileName, CertificateFileName, KeyFileName} {
		if info, err := os.Stat(filepath.Join(directory, name)); err == nil {
			versions[index].modifiedNanos, versions[index].size = info.ModTime().UnixNano(), info.Size()
		}
	}
	return versions
}

func readKeyMaterial(directory string) (*keyMaterial, error) {
	authorities, err := readAuthorities(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(
		filepath.Join(directory, CertificateFileName),
		filepath.Join(directory, KeyFileName),
	)
	if err != nil {
		return nil, err
	}
	if err := verifyChain(
		[]*x509.Certificate{certificate.Leaf},
		authorities,
		x509.ExtKeyUsageClientAuth,
		certificateRoles,
	); err != nil {
		return nil, err
	}
	return &keyMaterial{certificate: certificate, authorities: authorities}, nil
}

// ReadScope returns the DNS names, IP addresses and limits of the certificate in directory, even if that has expired.
func ReadScope(directory string) (hosts []string, limits Limits, err error) {
	path := filepath.Join(directory, CertificateFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, Limits{}, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, Limits{}, fmt.Errorf("%s contains no PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, Limits{}, fmt.Errorf("%s: %w", path, err)
	}
	hosts = certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, GetLimits(certificate), nil
}

func readAuthorities(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return pool, nil
}
