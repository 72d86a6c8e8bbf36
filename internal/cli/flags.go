package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/cli/config"
)

const (
	configFlagName = "config"
	// noVariableAnnotation marks a flag that no FLOORGUARD_* variable sets.
	noVariableAnnotation = "no_variable"
	// rivalFlagsAnnotation lists the flags that, on the command line, make a flag ignore its variable.
	rivalFlagsAnnotation = "rival_flags"
)

// loadFlagValues sets each flag that is absent from the command line from its FLOORGUARD_*
// variable or, failing that, from the --config file.
func loadFlagValues(flags *pflag.FlagSet) error {
	var failures []error
	isGiven := map[string]bool{}
	flags.Visit(func(flag *pflag.Flag) { isGiven[flag.Name] = true })
	flags.VisitAll(func(flag *pflag.Flag) {
		if _, hasNoVariable := flag.Annotations[noVariableAnnotation]; hasNoVariable {
			return
		}
		if slices.ContainsFunc(flag.Annotations[rivalFlagsAnnotation], func(name string) bool { return isGiven[name] }) {
			return
		}
		variable := config.EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed && flag.Name != "help" && flag.Name != "version" {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	configFlag := flags.Lookup(configFlagName)
	if len(failures) > 0 || configFlag == nil || configFlag.Value.String() == "" {
		return errors.Join(failures...)
	}
	return config.LoadFlagFile(configFlag.Value.String(), flags)
}

// singleValue is a flag's value that fails if it is set twice. pflag would keep the last value.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v singleValue) Set(text string) error {
	if v.flag.Changed {
		return errors.New("the flag is repeated, but takes only one value")
	}
	return v.Value.Set(text)
}

// listLikeFlags are those of which a user could expect several values to add up. Of any other flag that takes one
// value, the last wins, so that a program can override a node's command line by appending to it.
var listLikeFlags = []string{
	"archive", "backend", "backend-model", "file", "model", "request-id", "scenario", "tenant", "tenants",
}

// rejectRepeatedFlags applies singleValue to the listLikeFlags of command and its subcommands, except the real lists.
func rejectRepeatedFlags(command *cobra.Command) {
	wrapValue := func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && slices.Contains(listLikeFlags, flag.Name) {
			flag.Value = singleValue{flag.Value, flag}
		}
	}
	command.Flags().VisitAll(wrapValue)
	command.PersistentFlags().VisitAll(wrapValue)
	for _, subcommand := range command.Commands() {
		rejectRepeatedFlags(subcommand)
	}
}
