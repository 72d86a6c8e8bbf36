package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

const (
	// DefaultTimeout bounds a call whose context has no deadline.
	DefaultTimeout = 15 * time.Second

	attemptTimeout = forwardTimeout + time.Second
	retryInterval  = 25 * time.Millisecond
	// hedgeDelay is how long a status request waits for one guard before it also asks the next. It doubles from
	// the third unanswered request, because each makes its guard ask all others, and a large cluster is merely slow.
	hedgeDelay = 200 * time.Millisecond
	// maxKeysPerRequest keeps a batch of keys within the size limit of one control log entry.
	maxKeysPerRequest = 1000
)

// Client calls the admin API. It repeats each change over all guards until the change succeeds, is
// refused, or the context ends. It is safe for concurrent use.
type Client struct {
	// OnPending, if set before a call, receives the reason for each answer that asks for a retry.
	OnPending func(reason string)

	caller
	// anonymous presents no operator certificate.
	anonymous caller
	verifier  *pki.GuardVerifier
	urls      []string
	token     string
	// preferred is the index of the URL to try first.
	preferred atomic.Int64
}

// NewClientFromFile returns a client for the guards, authority and admin token in file.
func NewClientFromFile(file *clusterfile.File) (*Client, error) {
	tlsConfig, err := pki.LoadAnonymousClientConfig(file.CAFile, pki.RoleGuard)
	if err != nil {
		return nil, fmt.Errorf("load the cluster's CA certificate: %w", err)
	}
	verifier := pki.NewGuardVerifier(tlsConfig, file.ListKnownAdminURLs(), connectTimeout)
	anonymous := newCaller(verifier.NewDialer(tlsConfig, connectTimeout), false)
	client := &Client{caller: anonymous, anonymous: anonymous, verifier: verifier, token: file.AdminToken}
	// Only a status without a majority needs the certificate, and a guard's refusal then names it.
	if credentials, err := pki.Load(file.GetOperatorCredentials()); err == nil {
		operatorConfig := tlsConfig.Clone()
		operatorConfig.GetClientCertificate = credentials.GetClientConfig(pki.RoleGuard).GetClientCertificate
		client.caller = newCaller(verifier.NewDialer(operatorConfig, connectTimeout), false)
	}
	for _, node := range file.ListNodes(pki.RoleGuard) {
		if parsed, err := url.Parse(node.AdminURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("invalid admin URL %q: expected https://HOST:PORT", node.AdminURL)
		}
		client.urls = append(client.urls, strings.TrimSuffix(node.AdminURL, "/"))
	}
	if len(client.urls) == 0 {
		return nil, errors.New("no guard's admin URL is configured")
	}
	return client, nil
}

// Close releases the client's idle connections.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
	c.anonymous.httpClient.CloseIdleConnections()
	c.verifier.Close()
}

// isPermanent reports whether repeating the request cannot change its result.
func isPermanent(err error) bool {
	if failure, isAnswer := errors.AsType[*Error](err); isAnswer {
		return failure.StatusCode < http.StatusInternalServerError
	}
	return errors.As(err, new(x509.UnknownAuthorityError))
}

func (c *Client) sendAttempt(ctx context.Context, urlIndex int, call apiCall) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return c.send(ctx, c.urls[urlIndex], c.token, call)
}

func (c *Client) sendWithRetries(ctx context.Context, call apiCall) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	var lastAnswer, lastConnectionError error
	for index := int(c.preferred.Load()); ; index = (index + 1) % len(c.urls) {
		err := c.sendFencedAttempt(ctx, index, &call)
		if err == nil || isPermanent(err) {
			c.preferred.Store(int64(index))
			return err
		}
		if errors.As(err, new(*Error)) {
			lastAnswer = err
			if c.OnPending != nil {
				c.OnPending(err.Error())
			}
		} else if ctx.Err() == nil || lastConnectionError == nil {
			lastConnectionError = err
		}
		if !wait.Sleep(ctx, retryInterval) {
			return fmt.Errorf(
				"no confirmation from the cluster (%w); last error: %w",
				context.Cause(ctx),
				cmp.Or(lastAnswer, lastConnectionError),
			)
		}
	}
}

// GetStatus returns the first current status that a guard gives or, if there is none, the newest
// stale one. It asks each guard at most once.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) { return c.getStatus(ctx, "") }

// GetStatusSummary is GetStatus with no tenants, contracts, workers or gateways, so its cost does not grow with them.
func (c *Client) GetStatusSummary(ctx context.Context) (*Status, error) {
	return c.getStatus(ctx, summaryQuery)
}

func (c *Client) getStatus(ctx context.Context, query string) (*Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		urlIndex int
		status   *Status
		err      error
	}
	answers, first := make(chan answer, len(c.urls)), int(c.preferred.Load())
	var newest *Status
	var failures []error
	for started, received := 0, 0; received < len(c.urls); {
		var hedge <-chan time.Time
		if started < len(c.urls) {
			go func(index int) {
				status := new(Status)
				answers <- answer{
					index,
					status,
					c.sendAttempt(ctx, index, apiCall{method: http.MethodGet, path: "/v1/status" + query, result: status}),
				}
			}((first + started) % len(c.urls))
			started++
			hedge = time.After(hedgeDelay << max(started-received-2, 0))
		}
		select {
		case <-hedge:
		case next := <-answers:
			received++
			switch {
			case isPermanent(next.err):
				return nil, next.err
			case next.err != nil:
				failures = append(failures, next.err)
			case !next.status.Stale:
				c.preferred.Store(int64(next.urlIndex))
				return next.status, nil
			case newest == nil || next.status.Time.After(newest.Time):
				newest = next.status
				c.preferred.Store(int64(next.urlIndex))
			}
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("no guard gave a status:\n%w", errors.Join(failures...))
	}
	return newest, nil
}

// Apply changes tenants, contracts and settings atomically.
func (c *Client) Apply(ctx context.Context, request ApplyRequest) (*ApplyResult, error) {
	result := new(ApplyResult)
	return result, c.sendWithRetries(
		ctx,
		apiCall{method: http.MethodPost, path: applyPath, body: request, result: result, isDryRun: request.DryRun},
	)
}

// WaitUntilInForce returns once the contracts of result are in force, and every current status shows them.
func (c *Client) WaitUntilInForce(ctx context.Context, result *ApplyResult) error {
	for delay := result.GetEffectiveDelay(); wait.Sleep(ctx, delay); delay = retryInterval {
		status, err := c.GetStatusSummary(ctx)
		if isPermanent(err) || err == nil && !status.Stale && status.Time.Unix() >= result.EffectiveWindow {
			return err
		}
	}
	return fmt.Errorf("the change is committed, but no guard has confirmed that it is in force: %w", context.Cause(ctx))
}

// CreateKeys generates and stores one secret for each of specs, and returns the keys in that order.
// After an error, it also returns the keys that it has created.
func (c *Client) CreateKeys(ctx context.Context, kind KeyKind, specs ...KeySpec) ([]Key, error) {
	secrets, hashes := make([]string, len(specs)), make([]KeyHash, len(specs))
	for index, spec := range specs {
		secrets[index] = GenerateSecret(kind)
		hashes[index] = KeyHash{spec, formatSecretHash(secrets[index])}
	}
	keys, err := c.ImportKeys(ctx, kind, hashes)
	for index := range keys {
		keys[index].Secret = secrets[index]
	}
	return keys, err
}

// ImportKeys stores keys by their hashes, in atomic batches. After an error, it also returns the earlier batches.
func (c *Client) ImportKeys(ctx context.Context, kind KeyKind, hashes []KeyHash) ([]Key, error) {
	keys := []Key{}
	for batch := range slices.Chunk(hashes, maxKeysPerRequest) {
		var created []Key
		if err := c.sendWithRetries(
			ctx,
			apiCall{method: http.MethodPost, path: "/v1/" + string(kind), body: batch, result: &created},
		); err != nil {
			return keys, err
		}
		if len(created) != len(batch) {
			return keys, fmt.Errorf("the guard returned %d %s, expected %d", len(created), kind, len(batch))
		}
		keys = append(keys, created...)
	}
	return keys, nil
}

// ListKeys returns all keys of a kind, including revoked ones.
func (c *Client) ListKeys(ctx context.Context, kind KeyKind) ([]Key, error) {
	keys, path := []Key{}, "/v1/"+string(kind)
	for after := uint64(0); ; after = keys[len(keys)-1].ID {
		var page []Key
		err := c.sendWithRetries(ctx,
			apiCall{method: http.MethodGet, path: fmt.Sprintf("%s?after=%d", path, after), result: &page})
		if failure, isAnswer := errors.AsType[*Error](err); isAnswer && failure.StatusCode == http.StatusBadRequest {
			err = c.sendWithRetries(ctx, apiCall{method: http.MethodGet, path: path, result: &page}) // A guard of 0.4.0.
			return page, err
		} else if keys = append(keys, page...); err != nil || len(page) < keysPerPage {
			return keys, err
		}
	}
}

// RevokeKey revokes a key of the given kind.
func (c *Client) RevokeKey(ctx context.Context, kind KeyKind, id uint64) error {
	return c.sendWithRetries(ctx, apiCall{method: http.MethodDelete, path: fmt.Sprintf("/v1/%s/%d", kind, id)})
}

// AddMember adds a guard, or adds an existing one to more groups. It returns once the member has
// caught up and votes in each of them.
func (c *Client) AddMember(ctx context.Context, member Member) (*Member, error) {
	result := new(Member)
	return result, c.sendWithRetries(
		ctx,
		apiCall{method: http.MethodPost, path: "/v1/members", body: member, result: result},
	)
}

// RemoveMember removes a guard from the named shards or, with none, from the cluster. Without allowFewerVoters it
// refuses to remove a voter that no other has replaced.
func (c *Client) RemoveMember(ctx context.Context, name string, groups []string, allowFewerVoters bool) error {
	body := removalRequest{groups, allowFewerVoters}
	return c.sendWithRetries(
		ctx,
		apiCall{method: http.MethodDelete, path: "/v1/members/" + url.PathEscape(name), body: body},
	)
}

// AddShard creates the shard with the next unused ID, and returns once it has a leader. With no
// Replicas, the cluster chooses them.
func (c *Client) AddShard(ctx context.Context, placement ShardPlacement) (*ShardPlacement, error) {
	result := new(ShardPlacement)
	return result, c.sendWithRetries(
		ctx,
		apiCall{method: http.MethodPost, path: "/v1/shards", body: placement, result: result},
	)
}
