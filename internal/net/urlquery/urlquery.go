// Package urlquery parses a URL's query strictly, so that no parameter is silently ignored.
package urlquery

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// maxQuotedRunes limits a name that an error repeats.
const maxQuotedRunes = 100

// Parse returns the parameters of query. Each must be in allowed, and appear once unless it is in repeatable.
func Parse(query string, allowed []string, repeatable ...string) (url.Values, error) {
	values, err := url.ParseQuery(query)
	if err != nil {
		return nil, fmt.Errorf("the query is malformed: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(allowed, name) {
			return nil, fmt.Errorf("the query parameter %.*q is not supported; this route accepts %s",
				maxQuotedRunes, name, cmp.Or(strings.Join(allowed, ", "), "none"))
		}
		if len(values[name]) > 1 && !slices.Contains(repeatable, name) {
			return nil, fmt.Errorf("the query parameter %q appears more than once", name)
		}
	}
	return values, nil
}
