// Package steering writes the files with which deploy/haproxy/floorguard.cfg sends each tenant to its cell's gateways.
package steering

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
)

// The files of WriteHAProxyFiles, and the environment variable in which HAProxy expects the path of the second.
const (
	BackendsFileName = "cells.cfg"
	MapFileName      = "cells.map"
	MapVariable      = "FLOORGUARD_CELL_MAP"
)

const header = "# Written by \"floorguard cell haproxy\".\n"

// sectionKeywords begin a section of an HAProxy configuration.
var sectionKeywords = []string{
	"global", "defaults", "frontend", "backend", "listen", "resolvers", "peers", "userlist", "cache", "ring",
	"http-errors", "mailers", "program", "log-forward", "fcgi-app", "crt-store",
}

// readGatewaysBackend returns the lines of config's "backend gateways", without comments.
func readGatewaysBackend(config string) (lines []string) {
	isInside := false
	for line := range strings.Lines(config) {
		switch words := strings.Fields(line); {
		case len(words) == 0 || strings.HasPrefix(words[0], "#"):
		case slices.Contains(sectionKeywords, words[0]):
			isInside = len(words) > 1 && words[0] == "backend" && words[1] == "gateways"
		case isInside:
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}

// WriteHAProxyFiles writes a copy of config's "backend gateways" for each cell, with the servers that are named like
// its gateways, and the map from API keys to those backends. It returns the gateways that config lacks.
func WriteHAProxyFiles(directory, config string, cells []admin.Cell) (missingGateways []string, err error) {
	template := readGatewaysBackend(config)
	var backends, keyMap strings.Builder
	for _, cell := range cells {
		var body strings.Builder
		missing := slices.Clone(cell.Gateways)
		for _, line := range template {
			if words := strings.Fields(line); words[0] == "server" && len(words) > 1 {
				index := slices.Index(missing, words[1])
				if index < 0 {
					continue
				}
				missing = slices.Delete(missing, index, index+1)
			}
			fmt.Fprintf(&body, "    %s\n", line)
		}
		missingGateways = append(missingGateways, missing...)
		serverCount := len(cell.Gateways) - len(missing)
		if serverCount == 0 {
			continue
		}
		fmt.Fprintf(&backends, "\nbackend cell-%d\n%s", cell.ID, body.String())
		// The value for a backend's name is the count of healthy servers below which its tenants use all gateways.
		fmt.Fprintf(&keyMap, "cell-%d %d\n", cell.ID, serverCount/2+1)
		for _, hash := range cell.KeyHashes {
			fmt.Fprintf(&keyMap, "%s cell-%d\n", hash, cell.ID)
		}
	}
	if backends.Len() == 0 {
		return nil, errors.New(`the section "backend gateways" has no server with the name of a running gateway`)
	}
	return missingGateways, errors.Join(
		atomicfile.Write(filepath.Join(directory, BackendsFileName), []byte(header+backends.String()), 0o644),
		atomicfile.Write(filepath.Join(directory, MapFileName), []byte(header+keyMap.String()), 0o644),
	)
}
