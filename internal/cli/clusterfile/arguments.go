package clusterfile

import (
	"slices"
	"strings"
)

// OverrideFlags returns argv with each list of overrides appended in turn, after the removal of the flags that the list
// names. A command refuses some repeats. Flags have the form --name, --name=value or --name value.
func OverrideFlags(argv []string, overrides ...[]string) []string {
	getName := func(argument string) string {
		name, _, _ := strings.Cut(argument, "=")
		return name
	}
	for _, arguments := range overrides {
		var isOverridden bool
		argv = append(slices.DeleteFunc(slices.Clone(argv), func(argument string) bool {
			if strings.HasPrefix(argument, "--") {
				isOverridden = slices.ContainsFunc(
					arguments,
					func(other string) bool { return getName(other) == getName(argument) },
				)
			}
			return isOverridden
		}), arguments...)
	}
	return argv
}
