package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

var exampleHash = strings.Repeat("ab", 32)

func TestKeyHashesAreReadByColumnName(t *testing.T) {
	hashes, err := readKeyHashes(strings.NewReader(
		"\ufeffsha256,expires,tenant,label\r\n" + strings.ToUpper(exampleHash) + ",2027-02-01T00:00:00Z,acme,\"a, b\"\r\n"))
	require.NoError(t, err)
	expires := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	require.Equal(t, []admin.KeyHash{
		{KeySpec: admin.KeySpec{Tenant: "acme", Label: "a, b", Expires: expires}, SHA256: exampleHash},
	}, hashes)
}

func TestInvalidKeyHashesAreRefusedWithoutQuotingThem(t *testing.T) {
	const header = "tenant,sha256,expires\n"
	row := "acme," + exampleHash + ","
	for text, expected := range map[string]string{
		"":                                       "line 1: expected the columns",
		"acme,sk-secret\n":                       "line 1: expected the columns",
		"tenant,sha256,tenant\n":                 "line 1: expected the columns",
		"tenant,sha256\racme,sk-secret\r":        "carriage return alone",
		"tenant,sha256,sk-secret\n":              "column 3 is none of them",
		"tenant,sha256,\n" + row + "sk-secret":   "line 2: column 3 has a value, but no name",
		header + row + "01/02/2099":              "line 2: expires must be",
		header + row + "2099-02-01 00:00:00 EST": "line 2: expires must be",
		header + "acme,sk-secret,\n":             "line 2: sha256 must be",
		header + "sk-secret\n":                   "line 2: wrong number of fields",
		header + row + "sk-secret\n":             "line 2: expires must be",
		header + row + "1970-01-01T00:00:00Z":    "line 2: expires must be after 1970",
		header + row + "\n" + row:                "line 3: sha256 is that of line 2",
	} {
		_, err := readKeyHashes(strings.NewReader(text))
		require.ErrorContains(t, err, expected, text)
		require.NotContains(t, err.Error(), "sk-secret")
	}
}

func FuzzReadKeyHashes(f *testing.F) {
	f.Add("tenant,sha256,expires\nacme," + exampleHash + ",\n")
	f.Fuzz(func(t *testing.T, text string) {
		hashes, _ := readKeyHashes(strings.NewReader(text))
		for _, hash := range hashes {
			require.Len(t, hash.SHA256, len(exampleHash))
		}
	})
}

func TestExpiryIsALifetimeOrAFutureTime(t *testing.T) {
	value := expiryValue{timeValue{new(time.Time)}}
	require.NoError(t, value.Set("90d"))
	require.WithinDuration(t, time.Now().Add(90*24*time.Hour), *value.Time, time.Hour)
	require.NoError(t, value.Set("2200-01-01"))
	require.Equal(t, 2200, value.Year())
	for _, text := range []string{"90", "0", "-1h", "2001-01-01", "d", "soon"} {
		require.Error(t, value.Set(text), text)
	}
}

func TestKeyHashesAreReadAsSpreadsheetsAndDatabasesSaveThem(t *testing.T) {
	const plain = "tenant,sha256,expires\nacme,HASH,2099-02-01T00:00:00Z\n"
	expected := []admin.KeyHash{{
		KeySpec: admin.KeySpec{Tenant: "acme", Expires: time.Date(2099, time.February, 1, 0, 0, 0, 0, time.UTC)},
		SHA256:  exampleHash,
	}}
	texts := []string{
		strings.Replace(plain, "tenant,sha256", `"Tenant",SHA256`, 1),
		strings.ReplaceAll(plain, ",", " , "),
		strings.ReplaceAll(plain, ",", ";"),
		strings.ReplaceAll(plain, ",", "\t"),
		strings.ReplaceAll(plain, "\n", ",\n"),
		",,\n" + plain + ",,\n \n",
		"\ufeff\"tenant\"" + strings.TrimPrefix(plain, "tenant"),
	}
	for _, expires := range []string{
		"2099-02-01 00:00:00Z", "2099-02-01 00:00:00.000+00", "2099-02-01 05:30:00+05:30", "2099-01-31 19:00:00 -05:00",
		"2099-02-01 00:00:00 UTC", "2099-02-01 00:00:00", "2099-02-01",
	} {
		texts = append(texts, strings.Replace(plain, "2099-02-01T00:00:00Z", expires, 1))
	}
	for index := range texts {
		texts[index] = strings.Replace(texts[index], "HASH", exampleHash, 1)
	}
	texts = append(texts, "\xff\xfe"+strings.Join(strings.Split(texts[3], ""), "\x00")+"\x00") // UTF-16
	for _, text := range texts {
		hashes, err := readKeyHashes(strings.NewReader(text))
		require.NoError(t, err, text)
		require.Equal(t, expected, hashes, text)
	}
}
