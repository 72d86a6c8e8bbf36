// Package golden pins the bytes of each wire and storage format in every cluster version, because a rolling upgrade
// needs two releases to write the same ones. `make golden` rewrites the files of unreleased versions.
package golden

import (
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// releasedVersionCount is the count of cluster versions whose files are final. Raise it with each release of a new one.
const releasedVersionCount = 1

// sampleCount is the count of values of each format. The first has every field set, and the others about half.
const sampleCount = 4

// Sample selects one value of a format.
type Sample struct {
	Version codec.ClusterVersion
	index   int
}

// checkFile compares the result of format for each version with testdata/golden/VERSION/name.
func checkFile(t *testing.T, name string, format func(codec.ClusterVersion) string) {
	t.Helper()
	for version := range codec.NewestClusterVersion + 1 {
		path, actual := filepath.Join("testdata", "golden", fmt.Sprint(version), name), format(version)
		remedy := "a released format must not change: make the change depend on a new cluster version"
		if int(version) >= releasedVersionCount {
			remedy = "if the change is intended, run `make golden`"
			if os.Getenv("UPDATE_GOLDEN") != "" {
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
				require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
			}
		}
		expected, _ := os.ReadFile(path) // A missing file differs too.
		assert.Equal(t, string(expected), actual, "%s: %s", path, remedy)
	}
}

// CheckBytes compares the result of encode for each sample with a line of the file name.hex.
func CheckBytes(t *testing.T, name string, encode func(Sample) []byte) {
	t.Helper()
	checkFile(t, name+".hex", func(version codec.ClusterVersion) (lines string) {
		for index := range sampleCount {
			lines += hex.EncodeToString(encode(Sample{version, index})) + "\n"
		}
		return lines
	})
}

// Check is CheckBytes for filled values of newValue. It also requires that decoding and encoding retains each byte.
func Check(t *testing.T, name string, newValue func() codec.Codable) {
	t.Helper()
	CheckBytes(t, name, func(sample Sample) []byte {
		value, decoded := newValue(), newValue()
		sample.Fill(value)
		encoded := codec.AppendVersion(nil, sample.Version, value)
		decoder := codec.NewDecoder(encoded)
		decoder.SetClusterVersion(sample.Version) // A part of a message inherits it.
		decoded.Code(&decoder)
		require.NoError(t, decoder.Err(), "%s, %+v", name, sample)
		require.Equal(t, encoded, codec.AppendVersion(nil, sample.Version, decoded), "%s, %+v", name, sample)
		return encoded
	})
}

// CheckMessage is Check for a value that must name its version, so that an older release refuses a newer one.
func CheckMessage(t *testing.T, name string, newValue func() codec.Codable) {
	t.Helper()
	Check(t, name, newValue)
	value := newValue()
	Sample{Version: codec.NewestClusterVersion}.Fill(value)
	newer := codec.AppendVersion(nil, codec.NewestClusterVersion, value)
	newer[0]++
	assert.Equal(t, &codec.TooOldError{Required: codec.NewestClusterVersion + 1}, codec.Decode(newer, newValue()),
		"the Code method of %s must start with codec.BeginMessage or codec.BeginFormat", name)
}

// Frame is the number of a frame type or a call, and its payload unless that is empty.
type Frame struct {
	Number any
	New    func() codec.Codable
}

// CheckFrames pins frames, whose keys must be the constants of the package in directory that match pattern.
func CheckFrames(t *testing.T, directory, pattern string, frames map[string]Frame) {
	t.Helper()
	names := slices.Sorted(maps.Keys(frames))
	assert.ElementsMatch(t, ListConstants(t, directory, pattern), names,
		"each constant needs an element in this test, and then `make golden`")
	checkFile(t, "numbers.txt", func(codec.ClusterVersion) (lines string) {
		for _, name := range names {
			lines += fmt.Sprintln(name, frames[name].Number)
		}
		return lines
	})
	for name, frame := range frames {
		if frame.New != nil {
			CheckMessage(t, name, frame.New)
		}
	}
}

// New returns a zero T.
func New[T any, P interface {
	*T
	codec.Codable
}]() codec.Codable {
	return P(new(T))
}

// NewMessage returns a zero T in a codec.Message.
func NewMessage[T any, P interface {
	*T
	codec.Codable
}]() codec.Codable {
	return codec.Message{Value: P(new(T))}
}
