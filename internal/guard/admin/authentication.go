package admin

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// statusPaths are served from a stale catalog to a client whose certificate needs no catalog to be checked.
var statusPaths = []string{"/v1/status", "/v1/activity", historyPath, "/v1/node"}

// previewPaths accept a read-only token in a POST request. routeApply refuses one that would change something.
var previewPaths = []string{applyPath, planPath}

var (
	errInvalidToken  = &Error{http.StatusUnauthorized, "the admin token is missing, unknown or revoked"}
	errReadOnlyToken = &Error{http.StatusForbidden, "the admin token is read-only"}
	errStaleCatalog  = &Error{http.StatusServiceUnavailable,
		"this guard cannot check the admin token until a majority of the control group is running and connected. " +
			"Meanwhile status needs an operator certificate (cert issue --role operator --name operator), " +
			"and the audit log needs --data-dir"}
)

// requireToken admits a request that has a valid admin token and a valid query.
func (s *server) requireToken(next func(http.ResponseWriter, *request)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		r, err := s.authenticate(httpRequest)
		if err = cmp.Or(err, checkQuery(httpRequest)); err == nil {
			next(writer, r)
			return
		}
		if getStatusCode(err) == http.StatusUnauthorized {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
		writeResponse(writer, nil, err)
	})
}

func (s *server) authenticate(r *http.Request) (*request, error) {
	token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if token != "" && !s.canTrustCatalog(r) {
		return nil, errStaleCatalog
	}
	var key *catalog.Key
	s.waitForCatalog(func(current *catalog.Catalog) bool {
		key = current.Authenticate([]byte(token))
		return key != nil || token == ""
	})
	switch {
	case key == nil && token != "" && !s.node.IsCatalogFresh():
		return nil, newRetryError("this guard does not know the admin token and has no contact with a majority")
	case key == nil && s.node.GetCatalog().Restore.Suspension.AdminTokens:
		return nil, errTokensSuspended
	case key == nil || key.Tenant != 0:
		return nil, errInvalidToken
	case key.ReadOnly && r.Method != http.MethodGet && !slices.Contains(previewPaths, r.URL.Path):
		return nil, errReadOnlyToken
	}
	return &request{Request: r, token: token, actor: key.ID, isReadOnly: key.ReadOnly}, nil
}

// canTrustCatalog reports whether the catalog lacks no revocation, or the request's certificate makes that irrelevant.
// A read waits out an election. A change does not, since its client repeats it on another guard.
func (s *server) canTrustCatalog(r *http.Request) bool {
	if s.node.IsCatalogFresh() {
		return true
	}
	if slices.Contains(statusPaths, r.URL.Path) &&
		s.credentials.VerifyClient(*r.TLS, pki.RoleOperator, pki.RoleGuard) == nil {
		return true
	}
	return r.Method == http.MethodGet &&
		wait.Until(r.Context(), operationTimeout, catalogPollInterval, s.node.IsCatalogFresh)
}
