package config

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// EnvironmentPrefix starts the name of every environment variable that sets a flag.
const EnvironmentPrefix = "FLOORGUARD_"

// LoadFlagFile reads a YAML mapping from flag names to values and sets each flag that is not set
// already. A key may use '_' for '-'. A list sets its flag once per element.
func LoadFlagFile(path string, flags *pflag.FlagSet) error {
	var values map[string]yaml.Node
	document, err := Load(path, &values)
	if err != nil {
		return err
	}
	keys := map[*pflag.Flag]string{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		node, flag := values[key], flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil {
			return document.errorAt(&node, "unknown flag %q", key)
		}
		if keys[flag] != "" {
			return document.errorAt(&node, "%q and %q set the same flag", keys[flag], key)
		}
		keys[flag] = key
		if flag.Changed {
			continue
		}
		elements := []*yaml.Node{&node}
		if _, isList := flag.Value.(pflag.SliceValue); isList && node.Kind == yaml.SequenceNode {
			elements = node.Content
		}
		for _, element := range elements {
			var value string
			if element.Decode(&value) != nil {
				return document.errorAt(element, "%s must be a single value", key)
			}
			if err := flags.Set(flag.Name, value); err != nil {
				return document.errorAt(element, "%w", err)
			}
		}
	}
	return nil
}
