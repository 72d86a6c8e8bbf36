package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

func TestGatewaysOfATLSScenarioHaveACertificateForTheirURLs(t *testing.T) {
	m := &machine{scenario: new(scenario.Scenario)}
	m.workDirectory, m.gatewayHosts = t.TempDir(), []string{"a1", "192.0.2.1", "a1"}
	m.scenario.Cluster.Gateways, m.scenario.Client.TLS = 3, true
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	require.NoError(t, authority.Save(m.getPath(clusterDirectory, provision.AuthorityDirectoryName)))
	require.NoError(t, m.issueTenantAPICertificate())
	authorityPEM, err := os.ReadFile(m.getPath(clusterDirectory, provision.AuthorityDirectoryName, pki.AuthorityFileName))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authorityPEM))

	nodes := m.buildNodes()
	require.Len(t, nodes, 3)
	for _, node := range nodes {
		gatewayURL, err := url.Parse(node.URL)
		require.NoError(t, err)
		require.Equal(t, "https", gatewayURL.Scheme)
		require.NotContains(t, node.Argv, "--allow-plaintext")
		getFlag := func(name string) string { return node.Argv[slices.Index(node.Argv, name)+1] }
		pair, err := tls.LoadX509KeyPair(getFlag("--tls-cert"), getFlag("--tls-key"))
		require.NoError(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: gatewayURL.Hostname()})
		require.NoError(t, err)
	}
}
