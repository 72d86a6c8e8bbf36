package remote

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// relayPrefix is followed by a member's admin address, and then by the path to request from that member.
// It serves a client that can reach only this guard, as through a forwarded port.
const relayPrefix = "/v1/audit/members/"

func (h *handler) serveRelay(writer http.ResponseWriter, request *http.Request) {
	address := request.PathValue("address")
	if !slices.ContainsFunc(h.GetCatalog().Members, func(member catalog.Member) bool {
		return !member.Removed && member.AdminAddress == address
	}) {
		http.Error(writer, "no member has the admin address "+address, http.StatusServiceUnavailable)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: h.PeerTransport,
		Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.Out.Host = ""
			relayed.Out.URL = &url.URL{
				Scheme:   "https",
				Host:     address,
				Path:     pathPrefix + request.PathValue("group") + "/" + request.PathValue("resource"),
				RawQuery: request.URL.RawQuery,
			}
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		},
	}
	proxy.ServeHTTP(writer, request)
}
