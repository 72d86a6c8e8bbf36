// Package scenarios embeds the quickstart scenario, so that an installed binary runs it without a checkout.
package scenarios

import _ "embed" // for go:embed

// QuickstartName selects Quickstart in place of a file's path.
const QuickstartName = "quickstart"

// Quickstart is the content of quickstart.yaml.
//
//go:embed quickstart.yaml
var Quickstart string
