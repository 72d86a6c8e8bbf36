package requestid

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestGeneratedIDsCarryTheirTime(t *testing.T) {
	entropy := rand.NewChaCha8([32]byte{1})
	for created := time.Date(2016, 1, 1, 0, 0, 0, 0, time.UTC); created.Year() < 2060; {
		id := ulid.MustNew(ulid.Timestamp(created), entropy)
		version7 := uuid.UUID(id)
		version7[6], version7[8] = 0x70, 0x80
		for _, text := range []string{id.String(), version7.String()} {
			require.Equal(t, protocol.Window(created.Unix()), ParseEmbeddedWindow([]byte(strings.ToLower(text))), text)
			require.Equal(t, protocol.Window(created.Unix()), ParseEmbeddedWindow([]byte(strings.ToUpper(text))), text)
		}
		created = created.Add(101 * time.Hour)
	}
}

func TestRandomKeysCarryNoTime(t *testing.T) {
	const (
		keyCount = 100_000
		digits   = "0123456789"
		upper    = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	)
	random := rand.New(rand.NewPCG(1, 2))
	// A key with a ULID's own alphabet and a time within the bounds cannot be told from one.
	for alphabet, maxTimedCount := range map[string]int{
		digits:                                  0,
		digits + "abcdef":                       0,
		digits + "ABCDEF":                       0,
		upper + "234567":                        0,
		digits + upper + strings.ToLower(upper): 0,
		digits + strings.ToLower(upper):         keyCount / 5000,
		ulid.Encoding:                           keyCount / 600,
	} {
		timedCount := 0
		key := make([]byte, ulid.EncodedSize)
		for range keyCount {
			for index := range key {
				key[index] = alphabet[random.IntN(len(alphabet))]
			}
			if ParseEmbeddedWindow(key) != 0 {
				timedCount++
			}
		}
		require.LessOrEqual(t, timedCount, maxTimedCount, alphabet)
	}
	for _, key := range []string{"00000000-0000-7000-8000-000000000001", "9f3c2a10-55aa-7c1d-9e00-3b1f00c0ffee"} {
		require.Zero(t, ParseEmbeddedWindow([]byte(key)), key)
	}
}
