// Package deploy embeds the deployment files that bench runs.
package deploy

import _ "embed" // for go:embed

// HAProxyConfig is haproxy/floorguard.cfg.
//
//go:embed haproxy/floorguard.cfg
var HAProxyConfig string
