package cli

import (
	"context"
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
hexadecimal hash of the whole key), and optionally label and expires (RFC 3339 or SQL, by default
in UTC). Commas, semicolons or tabs separate the fields. A repeated import adds only the missing
keys, and a revoked key stays revoked.`,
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
