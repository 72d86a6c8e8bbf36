package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		command := keyCommands{admin.APIKeys, "key", "API key"}.newCommand("tenants' API keys")
		command.AddCommand(newKeyImportCommand())
		return command
	})
	registerCommand(func() *cobra.Command {
		command := keyCommands{admin.AdminTokens, "token", "admin token"}.newCommand("admin tokens")
		command.AddCommand(newTokenRecoverCommand())
		return command
	})
}

// keyCommands builds the commands for one kind of key: 'key' and 'token' differ only in their flags.
type keyCommands struct {
	kind       admin.KeyKind
	name, noun string
}

func (k keyCommands) newCommand(subject string) *cobra.Command {
	return newParentCommand(
		k.name,
		"Create, list and revoke "+subject,
		k.newCreateCommand(),
		k.newListCommand(),
		k.newRevokeCommand(),
	)
}

func (k keyCommands) newCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Create an " + k.noun,
		Long: "Create an " + k.noun + " and print it on standard output. It is shown once: " +
			"the cluster stores only its hash.",
	}
	var spec admin.KeySpec
	count := 1
	if k.kind == admin.APIKeys {
		command.Use, command.Args = "create TENANT...", cobra.ArbitraryArgs
		command.Long += " Several keys are printed as a table, and each 1,000 take a second of --timeout."
		command.Example = "  OPENAI_API_KEY=$(floorguard key create acme --label production)\n" +
			"  floorguard key create acme hobby --count 10 --expires 90d --json"
		command.Flags().IntVar(&count, "count", count, "`number` of keys for each tenant")
		command.Flags().Var(expiryValue{timeValue{&spec.Expires}}, "expires",
			"end of the key: a lifetime such as 90d or 12h, RFC 3339 or a UTC date (default: never)")
		command.Flags().StringVar(&spec.Tenant, "tenant", "", "tenant `name`, instead of the argument")
	} else {
		command.Example = "  floorguard token create --read-only --label monitoring"
		command.Flags().BoolVar(&spec.ReadOnly, "read-only", false, "allow status, lists and the audit log, but no change")
	}
	command.Flags().StringVar(&spec.Label, "label", "", "`text` that identifies it in lists")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		if k.kind == admin.APIKeys && (len(arguments) == 0) == (spec.Tenant == "") {
			return errors.New("name the tenant once, as the argument or with --tenant")
		} else if len(arguments) == 0 {
			arguments = []string{spec.Tenant}
		}
		specs, err := listKeySpecs(spec, arguments, count)
		if err != nil {
			return err
		}
		keys, err := client.CreateKeys(ctx, k.kind, specs...)
		if len(keys) > 0 && (len(specs) > 1 || command.Flags().Changed("count")) {
			command.PrintErrf("Created %d of %d API keys. They are shown only once.\n", len(keys), len(specs))
			return errors.Join(err, printCreatedKeys(command.OutOrStdout(), keys, *asJSON))
		} else if err != nil {
			return err
		}
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), keys[0])
		}
		command.PrintErrf("Created %s %d. It is shown only once.\n", k.noun, keys[0].ID)
		_, err = fmt.Fprintln(command.OutOrStdout(), keys[0].Secret)
		return err
	})
	return command
}

func (k keyCommands) newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List " + k.noun + "s, without their secrets",
		Example: "  floorguard " + k.name + " list --json",
	}
	var tenant string
	header := "ID,ACCESS,LABEL,CREATED,STATE"
	if k.kind == admin.APIKeys {
		header = "ID,TENANT,LABEL,CREATED,STATE"
		command.Flags().StringVar(&tenant, "tenant", "", "list only the keys of the tenant with this `name`")
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		keys, err := client.ListKeys(ctx, k.kind)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key admin.Key) bool { return tenant != "" && key.Tenant != tenant })
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), map[admin.KeyKind][]admin.Key{k.kind: keys})
		}
		return printColumns(command.OutOrStdout(), header, keys, listKeyCells)
	})
	return command
}

func listKeyCells(key admin.Key) []any {
	scope, state := key.Tenant, "active"
	if key.ReadOnly {
		scope = "read-only"
	} else if scope == "" {
		scope = "read-write"
	}
	if key.Revoked {
		state = "revoked"
	} else if key.Expired {
		state = "expired"
	} else if key.Suspended {
		state = "suspended"
	} else if !key.Expires.IsZero() {
		state = "active until " + key.Expires.Format(time.RFC3339)
	}
	return []any{key.ID, scope, key.Label, key.Created.Format(time.RFC3339), state}
}

func (k keyCommands) newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke ID",
		Short:   "Revoke an " + k.noun,
		Example: "  floorguard " + k.name + " revoke 7",
		Args:    cobra.ExactArgs(1),
	}
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			// The argument may be a secret, so the message omits it.
			return fmt.Errorf("ID must be a number that 'floorguard %s list' shows", k.name)
		}
		if err := client.RevokeKey(ctx, k.kind, id); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Revoked %s %d.\n", k.noun, id)
		return nil
	})
	return command
}
