package codec

import "fmt"

// ClusterVersion selects the layout of every message, log entry and snapshot, and the ledger's rules. It is 0 in
// release 0.4.0, and 1 in 0.4.1. A node reads every version up to NewestClusterVersion, and writes the one in the
// cluster's catalog, so releases can be mixed until `upgrade finalize` raises that.
//
// No released layout or rule may change. Raise NewestClusterVersion instead, and make the change depend on
// Coder.GetClusterVersion or record.Header.ClusterVersion. test/upgrade/next_test.go does so for a test build.
// Data with a format number of their own, such as Raft messages, log files, results and the guards' JSON requests to
// each other, are coded in version 0. They too may change only once the catalog has a version that allows it.
type ClusterVersion uint8

// NewestClusterVersion is the highest version that this release reads and writes.
const NewestClusterVersion ClusterVersion = 1

// TooOldError reports a cluster, or data, of a version above NewestClusterVersion.
type TooOldError struct{ Required ClusterVersion }

func (e *TooOldError) Error() string {
	return fmt.Sprintf("this release is too old: it supports cluster versions up to %d, but version %d is required; "+
		"an upgrade has been finalized, so run the newer release", NewestClusterVersion, e.Required)
}

// GetClusterVersion returns the version of the layout that is being coded.
func (c *Coder) GetClusterVersion() ClusterVersion { return c.clusterVersion }

// SetClusterVersion selects the layout that an encoder writes. The default is 0.
func (c *Coder) SetClusterVersion(version ClusterVersion) { c.clusterVersion = version }

// AppendVersion is Append in the layout of version.
func AppendVersion(buffer []byte, version ClusterVersion, value Codable) []byte {
	coder := Coder{buffer: buffer, clusterVersion: version}
	value.Code(&coder)
	return coder.buffer
}

// BeginMessage starts the Code method of every frame's payload. A message names its own version, so a guard can relay
// it without decoding it, and nodes need not switch versions at the same moment.
func BeginMessage(c *Coder) {
	version := c.clusterVersion
	Uint(c, &version)
	if !c.failed {
		c.clusterVersion = version
	}
	if version > NewestClusterVersion {
		c.Fail()
	}
}

// Message is a value whose Code method lacks BeginMessage, as a whole message.
type Message struct{ Value Codable }

// Code implements Codable.
func (m Message) Code(c *Coder) {
	BeginMessage(c)
	m.Value.Code(c)
}

// BeginFormat is BeginMessage for stored data, which start with a format number. That is baseFormat plus the cluster
// version; the numbers from 1 to baseFormat-1 are of releases before 0.4.0. It returns the lower of the number and
// baseFormat.
func BeginFormat(c *Coder, baseFormat uint8, version *ClusterVersion) uint8 {
	format := baseFormat + uint8(*version)
	Uint(c, &format)
	c.clusterVersion = ClusterVersion(max(format, baseFormat) - baseFormat)
	if format == 0 || c.clusterVersion > NewestClusterVersion {
		c.Fail()
	}
	if c.decoding {
		*version = c.clusterVersion
	}
	return min(format, baseFormat)
}
