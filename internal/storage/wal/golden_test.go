package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenFiles(t *testing.T) {
	golden.Check(t, "entryBlock", golden.New[entryBlock])
	golden.CheckBytes(t, "frame", func(sample golden.Sample) []byte {
		var filled frame
		sample.Fill(&filled)
		return encodeFrame(nil, 1, filled)
	})
	golden.CheckBytes(t, "snapshotHeader", func(sample golden.Sample) []byte {
		var info SnapshotInfo
		sample.Fill(&info)
		header, err := encodeHeader(magicSnapshot, info)
		require.NoError(t, err)
		return header
	})
}
