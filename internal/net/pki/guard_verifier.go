package pki

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// RevocationQueryPath is the route of ServeQuery in a guard's admin API. It needs no token.
	RevocationQueryPath = "/v1/node/revoked"

	// verificationLifetime is how long the answers about a certificate are used.
	verificationLifetime = time.Second
	maxAnswerBytes       = 16
)

// ServeQuery answers, as a JSON boolean, whether the certificate with the parameters name and issued_us is revoked.
func (l *RevocationList) ServeQuery(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	issuedAt, err := strconv.ParseInt(query.Get(issuedKey), 10, 64)
	if err != nil {
		http.Error(writer, issuedKey+" must be an integer", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	fmt.Fprintln(writer, l.Get().Covers(query.Get("name"), protocol.Time(issuedAt)))
}

// GuardVerifier dials guards for a client that has no revocation list. Before a connection sends anything, it asks the
// other guards whether the peer's certificate is revoked. It is safe for concurrent use.
type GuardVerifier struct {
	urls        []*url.URL
	queryClient *http.Client
	// verifications maps a certificateID to its *verification.
	verifications sync.Map
}

// certificateID has the fields of a certificate that a revocation selects.
type certificateID struct {
	name     string
	issuedAt protocol.Time
}

type verification struct {
	mutex     sync.Mutex // protects the fields below, and is held during the queries
	expiresAt time.Time
	err       error
}

// revocationAnswer has an empty guard if that gave no answer.
type revocationAnswer struct {
	url       *url.URL
	guard     certificateID
	isRevoked bool
}

// NewGuardVerifier returns a verifier that queries adminURLs. timeout bounds each query.
func NewGuardVerifier(config *tls.Config, adminURLs []string, timeout time.Duration) *GuardVerifier {
	verifier := &GuardVerifier{queryClient: &http.Client{
		Timeout:       timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			TLSClientConfig:     config,
			DialContext:         (&net.Dialer{Timeout: timeout}).DialContext,
			TLSHandshakeTimeout: timeout,
			MaxIdleConnsPerHost: 16,
			IdleConnTimeout:     10 * time.Second,
		},
	}}
	isListed := map[string]bool{}
	for _, adminURL := range adminURLs {
		if parsed, err := url.Parse(adminURL); err == nil && parsed.Scheme == "https" && !isListed[parsed.Host] {
			isListed[parsed.Host], verifier.urls = true, append(verifier.urls, parsed)
		}
	}
	return verifier
}

// Close releases the idle connections of the queries.
func (v *GuardVerifier) Close() { v.queryClient.CloseIdleConnections() }

// NewDialer is NewTLSDialer, with connections whose writes fail once other guards report the peer as revoked.
func (v *GuardVerifier) NewDialer(
	config *tls.Config, timeout time.Duration,
) func(context.Context, string, string) (net.Conn, error) {
	dial := NewTLSDialer(config, new(RevocationList), timeout)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		peer := conn.(*watchedConn).watch.Peer
		return &verifiedConn{conn, v, certificateID{peer.Subject.CommonName, getIssueTime(peer)}, address}, nil
	}
}

type verifiedConn struct {
	net.Conn
	verifier *GuardVerifier
	peer     certificateID
	address  string
}

func (c *verifiedConn) Write(data []byte) (int, error) {
	if err := c.verifier.verifyCertificate(c.peer, c.address); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (v *GuardVerifier) verifyCertificate(peer certificateID, peerAddress string) error {
	stored, _ := v.verifications.LoadOrStore(peer, new(verification))
	cached := stored.(*verification)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if time.Now().After(cached.expiresAt) {
		cached.err = v.queryGuards(peer, peerAddress)
		cached.expiresAt = time.Now().Add(verificationLifetime)
	}
	return cached.err
}

// queryGuards accepts peer as soon as it and the guards that know of no revocation are a majority, so that a revoked
// guard cannot exclude the others. Short of that, one report of a revocation refuses it, unless the reporters are
// outnumbered and a third guard reports each as revoked. Without any report it is accepted, because a client that
// reaches only one guard must get a status.
func (v *GuardVerifier) queryGuards(peer certificateID, peerAddress string) error {
	answers, queryCount := make(chan revocationAnswer, len(v.urls)), 0
	for _, guardURL := range v.urls {
		if guardURL.Host != peerAddress {
			queryCount++
			go func() { answers <- v.queryGuard(guardURL, peer) }()
		}
	}
	acceptingGuards := map[string]bool{peer.name: true}
	var reporters []certificateID
	var acceptingURLs []*url.URL
	for range queryCount {
		if answer := <-answers; answer.isRevoked {
			reporters = append(reporters, answer.guard)
		} else if answer.guard.name != "" && !acceptingGuards[answer.guard.name] {
			acceptingGuards[answer.guard.name], acceptingURLs = true, append(acceptingURLs, answer.url)
		}
		if 2*len(acceptingGuards) > queryCount+1 {
			return nil
		}
	}
	for _, reporter := range reporters {
		reportsReporter := func(third *url.URL) bool { return v.queryGuard(third, reporter).isRevoked }
		if len(reporters) >= len(acceptingGuards) || !slices.ContainsFunc(acceptingURLs, reportsReporter) {
			return fmt.Errorf("certificate %q is revoked, according to guard %q", peer.name, reporter.name)
		}
	}
	return nil
}

func (v *GuardVerifier) queryGuard(guardURL *url.URL, peer certificateID) (answer revocationAnswer) {
	target := guardURL.JoinPath(RevocationQueryPath)
	target.RawQuery = url.Values{"name": {peer.name}, issuedKey: {strconv.FormatInt(int64(peer.issuedAt), 10)}}.Encode()
	response, err := v.queryClient.Get(target.String())
	if err != nil {
		return answer
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	// A guard of release 0.4.0 answers 404.
	if err == nil && response.StatusCode == http.StatusOK && json.Unmarshal(body, &answer.isRevoked) == nil {
		certificate := response.TLS.PeerCertificates[0]
		answer.url, answer.guard = guardURL, certificateID{certificate.Subject.CommonName, getIssueTime(certificate)}
	}
	return answer
}
