package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxKeysPerCommand limits the keys of one 'key create' or 'key import'.
	maxKeysPerCommand = 100_000
	// keyBatchesTimeout allows for maxKeysPerCommand keys, at 1,000 a second.
	keyBatchesTimeout = 5 * time.Minute
)

// expiryValue is a pflag.Value for a future instant, which may be given as a lifetime.
type expiryValue struct{ timeValue }

func (v expiryValue) Set(text string) error {
	lifetime, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		lifetime = time.Duration(dayCount) * 24 * time.Hour
	}
	if err == nil {
		*v.Time = time.Now().Add(lifetime)
	} else if err := v.timeValue.Set(text); err != nil {
		return fmt.Errorf("%w, or a lifetime such as 90d or 12h", err)
	}
	if !v.After(time.Now()) {
		return errors.New("expected a time in the future")
	}
	return nil
}

// listKeySpecs returns count copies of spec for each of tenants.
func listKeySpecs(spec admin.KeySpec, tenants []string, count int) (specs []admin.KeySpec, err error) {
	if count < 1 || count > maxKeysPerCommand/len(tenants) {
		return nil, fmt.Errorf("--count times the number of tenants must be from 1 to %d", maxKeysPerCommand)
	}
	for _, spec.Tenant = range tenants {
		specs = append(specs, slices.Repeat([]admin.KeySpec{spec}, count)...)
	}
	return specs, nil
}

// printCreatedKeys prints several keys with their secrets.
func printCreatedKeys(output io.Writer, keys []admin.Key, asJSON bool) error {
	if asJSON {
		return printIndentedJSON(output, map[admin.KeyKind][]admin.Key{admin.APIKeys: keys})
	}
	return printColumns(output, "ID,TENANT,SECRET", keys, func(key admin.Key) []any {
		return []any{key.ID, key.Tenant, key.Secret}
	})
}

func newKeyImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import -f FILE",
		Short: "Import existing API keys by their hashes",
		Long: `Import API keys that another system has issued. FILE is CSV with a header row: tenant, sha256 (the
hexadecimal hash of the whole key), and optionally label and expires (RFC 3339). A repeated import
adds only the missing keys, and a revoked key stays revoked.`,
		Example: "  floorguard key import -f keys.csv",
	}
	path := command.Flags().StringP("file", "f", "", "CSV `file`, or - for standard input (required)")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, keyBatchesTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		hashes, err := loadKeyHashes(*path, command.InOrStdin())
		if err != nil {
			return err
		}
		keys, err := client.ImportKeys(ctx, admin.APIKeys, hashes)
		if err != nil {
			return fmt.Errorf("imported the first %d of %d keys: %w", len(keys), len(hashes), err)
		}
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), map[admin.KeyKind][]admin.Key{admin.APIKeys: keys})
		}
		keys = slices.DeleteFunc(keys, func(key admin.Key) bool { return key.Revoked || key.Expired })
		_, err = fmt.Fprintf(command.OutOrStdout(), "Imported %d API keys, of which %d are revoked or expired.\n",
			len(hashes), len(hashes)-len(keys))
		return err
	})
	return command
}

func loadKeyHashes(path string, input io.Reader) ([]admin.KeyHash, error) {
	if path == "" {
		return nil, errors.New("-f FILE is required")
	} else if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	hashes, err := readKeyHashes(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return hashes, nil
}

// readKeyHashes validates every row. Its errors quote no field, because one may be a secret instead of its hash.
func readKeyHashes(input io.Reader) (hashes []admin.KeyHash, err error) {
	reader := csv.NewReader(input)
	header, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(header) > 0 {
		header[0] = strings.TrimPrefix(header[0], "\ufeff")
	}
	knownCount := 0
	for _, name := range []string{"tenant", "sha256", "label", "expires"} {
		if slices.Contains(header, name) {
			knownCount++
		}
	}
	if knownCount != len(header) || !slices.Contains(header, "tenant") || !slices.Contains(header, "sha256") {
		return nil, errors.New("line 1: expected the columns tenant and sha256, and optionally label and expires")
	}
	linesByHash := map[string]int{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return hashes, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		hash, err := parseKeyHash(header, row)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case linesByHash[hash.SHA256] != 0:
			return nil, fmt.Errorf("line %d: sha256 is that of line %d", line, linesByHash[hash.SHA256])
		case len(hashes) == maxKeysPerCommand:
			return nil, fmt.Errorf("over %d keys; split the file", maxKeysPerCommand)
		}
		hashes, linesByHash[hash.SHA256] = append(hashes, hash), line
	}
}

func parseKeyHash(header, row []string) (hash admin.KeyHash, err error) {
	for index, value := range row {
		switch header[index] {
		case "tenant":
			hash.Tenant = value
		case "sha256":
			hash.SHA256 = strings.ToLower(value)
		case "label":
			hash.Label = value
		case "expires":
			if hash.Expires, err = time.Parse(time.RFC3339, value); value != "" && err != nil {
				return hash, errors.New("expires must be empty or a time such as 2027-02-01T00:00:00Z")
			}
			hash.Expires = protocol.ClampTime(hash.Expires)
		}
	}
	_, err = hash.Parse()
	return hash, err
}
