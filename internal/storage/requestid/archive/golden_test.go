package archive

import (
	"testing"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenFiles(t *testing.T) {
	golden.Check(t, "Entry", golden.New[requestid.Entry])
	golden.CheckBytes(t, "manifest", func(sample golden.Sample) []byte {
		var filled manifest
		sample.Fill(&filled)
		return codec.Append(nil, &filled)
	})
}
