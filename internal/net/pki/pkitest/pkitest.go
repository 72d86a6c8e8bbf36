// Package pkitest issues node credentials for tests.
package pkitest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// Authority is a certificate authority whose files are removed when the test ends.
type Authority struct {
	// File is the path of the authority's certificate.
	File string

	test      testing.TB
	authority *pki.Authority
}

// NewAuthority creates an authority that no other test trusts.
func NewAuthority(test testing.TB) *Authority {
	test.Helper()
	authority, err := pki.NewAuthority("test")
	require.NoError(test, err)
	directory := test.TempDir()
	require.NoError(test, authority.Save(directory))
	return &Authority{File: filepath.Join(directory, pki.AuthorityFileName), test: test, authority: authority}
}

// IssueDirectory writes credentials for a node and returns their directory.
func (a *Authority) IssueDirectory(role pki.Role, name string) string {
	a.test.Helper()
	directory := a.test.TempDir()
	require.NoError(
		a.test,
		a.authority.Issue(directory, pki.Identity{Role: role, Name: name}, pki.DefaultValidity, "127.0.0.1"),
	)
	return directory
}

// Issue returns loaded credentials for a node.
func (a *Authority) Issue(role pki.Role, name string) *pki.Credentials {
	a.test.Helper()
	credentials, err := pki.Load(a.IssueDirectory(role, name))
	require.NoError(a.test, err)
	return credentials
}
