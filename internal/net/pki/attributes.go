package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A certificate's time of issue and its limits are in the query of a URI among its subject alternative names:
// floorguard:certificate?issued_us=1799364000000000&model=llama&worker=gpu-*
const (
	attributesScheme = "floorguard"
	issuedKey        = "issued_us"
	modelKey         = "model"
	workerKey        = "worker"
)

// Limits restricts the workers that a certificate may register. An empty list permits any.
type Limits struct {
	// WorkerNames has names and path.Match patterns.
	WorkerNames []string
	Models      []string
}

// IsEmpty reports whether the limits permit every worker.
func (l Limits) IsEmpty() bool { return len(l.WorkerNames)+len(l.Models) == 0 }

// CheckWorker returns an error unless the limits permit a worker with that name and model.
func (l Limits) CheckWorker(name, model string) error {
	matchesName := func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
		return isMatch
	}
	if len(l.WorkerNames) > 0 && !slices.ContainsFunc(l.WorkerNames, matchesName) {
		return fmt.Errorf("the certificate permits only the worker names %q, not %q", l.WorkerNames, name)
	} else if len(l.Models) > 0 && !slices.Contains(l.Models, model) {
		return fmt.Errorf("the certificate permits only the models %q, not %q", l.Models, model)
	}
	return nil
}

func (l Limits) validate(role Role) error {
	if !l.IsEmpty() && role != RoleWorker {
		return fmt.Errorf("only a worker's certificate can be limited to names and models, and the role is %q", role)
	}
	if slices.Contains(l.WorkerNames, "") || slices.Contains(l.Models, "") {
		return fmt.Errorf("the worker names %q or the models %q have an empty element", l.WorkerNames, l.Models)
	}
	for _, pattern := range l.WorkerNames {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("worker name %q: %w", pattern, err)
		}
	}
	return nil
}

func (l Limits) isEqual(other Limits) bool {
	return slices.Equal(l.WorkerNames, other.WorkerNames) && slices.Equal(l.Models, other.Models)
}

func encodeAttributes(issuedAt time.Time, limits Limits) *url.URL {
	query := url.Values{
		issuedKey: {strconv.FormatInt(issuedAt.UnixMicro(), 10)}, workerKey: limits.WorkerNames, modelKey: limits.Models,
	}
	return &url.URL{Scheme: attributesScheme, Opaque: "certificate", RawQuery: query.Encode()}
}

func decodeAttributes(certificate *x509.Certificate) url.Values {
	for _, uri := range certificate.URIs {
		if uri.Scheme == attributesScheme {
			return uri.Query()
		}
	}
	return nil
}

// GetLimits returns the limits in certificate.
func GetLimits(certificate *x509.Certificate) Limits {
	attributes := decodeAttributes(certificate)
	return Limits{WorkerNames: attributes[workerKey], Models: attributes[modelKey]}
}

// getIssueTime returns the start of the validity if the certificate states no time of issue. That is no later, so a
// revocation errs toward covering it.
func getIssueTime(certificate *x509.Certificate) protocol.Time {
	if issuedAt, err := strconv.ParseInt(decodeAttributes(certificate).Get(issuedKey), 10, 64); err == nil {
		return protocol.Time(issuedAt)
	}
	return protocol.Time(certificate.NotBefore.UnixMicro())
}
