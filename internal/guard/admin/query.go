package admin

import (
	"net/http"
	"path"

	"github.com/floorguard/floorguard/internal/net/urlquery"
)

// queryParameters has the parameters of each GET route that takes any, by the last element of its path.
var queryParameters = map[string][]string{
	"status":      {"summary", "page", "search", "order", "tenant", "model"},
	"history":     {"range", "tenant"},
	"keys":        {"after"},
	"tokens":      {"after"},
	"node":        {"summary"},
	"activity":    {"windows", "tenant"},
	"segments":    {"through"},
	"entries":     {"first", "last", "head"},
	"usage":       {"tenant", "from", "to", "through"},
	"rollup":      {"first", "last"},
	"may-contain": {"first", "last", "hashes"},
}

// checkQuery refuses a query that the request's route would ignore in whole or in part.
func checkQuery(r *http.Request) error {
	var allowed []string
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		allowed = queryParameters[path.Base(r.URL.Path)]
	}
	values, err := urlquery.Parse(r.URL.RawQuery, allowed, "tenant")
	if err != nil {
		return &Error{http.StatusBadRequest, err.Error()}
	}
	if path.Base(r.URL.Path) == "status" && !values.Has("page") &&
		(values.Has("search") || values.Has("order") || values.Has("tenant") || values.Has("model")) {
		return &Error{http.StatusBadRequest, "without the query parameter page, this route accepts summary only"}
	}
	if summary := values.Get("summary"); values.Has("summary") && summary != "true" && summary != "false" {
		return &Error{http.StatusBadRequest, `the query parameter "summary" must be true or false`}
	}
	return nil
}
