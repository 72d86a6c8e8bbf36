// Package pki issues and verifies the certificates that authenticate nodes to each other.
//
// Each cluster has its own certificate authority. A node certificate carries the node's role in
// the subject's organizational unit and its name in the common name. Peers verify the chain and
// the role, not the host name, so a node can change address without a new certificate.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"
)

// Role is the function that a certificate authorizes. No role grants administrator access.
type Role string

// The node roles.
const (
	RoleGuard   Role = "guard"
	RoleGateway Role = "gateway"
	RoleWorker  Role = "worker"
	RoleLearner Role = "learner"
)

// RoleOperator lets the holder of an admin token read the status of a guard that cannot check for its revocation.
const RoleOperator Role = "operator"

// Roles lists the node roles.
var Roles = []Role{RoleGuard, RoleGateway, RoleWorker, RoleLearner}

var certificateRoles = append(slices.Clone(Roles), RoleOperator)

// Identity is the authenticated role and name of a node.
type Identity struct {
	Role Role
	Name string
}

// A node name is also a directory name, so it excludes path separators and a leading dot.
var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate returns an error if the role is unknown or the name is malformed.
func (identity Identity) Validate() error {
	if !slices.Contains(certificateRoles, identity.Role) {
		return fmt.Errorf("unknown role %q: expected one of %v", identity.Role, certificateRoles)
	}
	if !nodeNamePattern.MatchString(identity.Name) {
		return fmt.Errorf(
			"invalid node name %q: expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit",
			identity.Name,
		)
	}
	return nil
}

// GetPeerIdentity returns the peer's identity on a connection that completed a handshake under
// ServerConfig or ClientConfig. It returns the zero Identity if the peer sent no certificate.
func GetPeerIdentity(state tls.ConnectionState) Identity {
	if len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return getCertificateIdentity(state.PeerCertificates[0])
}

func getCertificateIdentity(certificate *x509.Certificate) Identity {
	if len(certificate.Subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{Role: Role(certificate.Subject.OrganizationalUnit[0]), Name: certificate.Subject.CommonName}
}
