package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A request can arrive long after its sender gave up on it. So a change first takes a fencing token, which is the
// version of a new control log entry, and sends it with every attempt. The catalog records the tokens that committed
// a command, and no command commits after one with a higher token.
//
// A change of a guard and a move of a tenant have several steps, and a subject. They are ordered apart from the other
// changes. Once one has begun, only a later change of the same subject stops it, and then for good: with a new token
// it could revert that change.

const (
	fencingTokenPath   = "/v1/fencing-tokens"
	fencingTokenHeader = "Floorguard-Fencing-Token"
	// The backoff before a new token is random, below a bound that starts at minRenewalBackoff and doubles.
	minRenewalBackoff = 25 * time.Millisecond
	maxRenewalBackoff = 2 * time.Second
)

var (
	errFencingTokenRequired = &Error{http.StatusPreconditionRequired,
		"a change needs a fencing token: POST " + fencingTokenPath + ", and send the response's fencing_token in the " +
			"header " + fencingTokenHeader + " with every attempt of this change"}
	errSuperseded = &Error{http.StatusConflict,
		"a change with a later fencing token was made first; repeat the request with a new token"}
	errFencingTokenExpired = errors.New(
		"too many other changes were made meanwhile to tell whether this one took effect; check before you repeat it")
)

type fencingTokenResponse struct {
	FencingToken uint64 `json:"fencing_token"`
}

func isSuperseded(err error) bool {
	failure, isAnswer := errors.AsType[*Error](err)
	return isAnswer && failure.StatusCode == errSuperseded.StatusCode
}

// repeatWhileSuperseded returns the first result of attempt that is not errSuperseded. Its backoff keeps
// concurrent requests from superseding each other indefinitely.
func repeatWhileSuperseded(ctx context.Context, attempt func() error) error {
	for backoff := minRenewalBackoff; ; backoff = min(2*backoff, maxRenewalBackoff) {
		if err := attempt(); !isSuperseded(err) {
			return err
		}
		if !wait.Sleep(ctx, rand.N(backoff)) {
			return newRetryError("other admin changes keep interrupting this one")
		}
	}
}

func changeNothing(*catalog.Catalog, *catalog.Change) error { return nil }

// issueFencingToken runs on the control leader.
func (s *server) issueFencingToken(ctx context.Context, r *request) (any, error) {
	_, after, err := s.node.ExecuteControl(ctx, r.actor, changeNothing)
	if err != nil {
		return nil, err
	}
	return fencingTokenResponse{after.Version}, nil
}

// requireFencingToken sets request.fencingToken from the header. Without one, a late request would equal a new one.
func requireFencingToken(handle handler) handler {
	return func(ctx context.Context, r *request) (any, error) {
		header := r.Header.Get(fencingTokenHeader)
		if header == "" {
			return nil, errFencingTokenRequired
		}
		token, err := strconv.ParseUint(header, 10, 64)
		if err != nil || token == 0 {
			return nil, &Error{http.StatusBadRequest,
				fmt.Sprintf("%s must be a token from POST %s, got %q", fencingTokenHeader, fencingTokenPath, header)}
		}
		r.fencingToken = token
		return handle(ctx, r)
	}
}

// fenceCommand returns a command that refuses to follow one with a higher token, and records token.
func fenceCommand(token uint64, command control.Command) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		latest := current.FencingTokens.GetLatest()
		if err := checkFencingToken(token, latest, current.Version); err != nil {
			return err
		} else if token > latest {
			change.FencingTokens = catalog.FencingTokens{token}
		}
		return command(current, change)
	}
}

func formatGuardSubject(name string) string  { return fmt.Sprintf("guard %q", name) }
func formatTenantSubject(name string) string { return fmt.Sprintf("tenant %q", name) }

// checkSubjectToken fails if a change of subject with a higher token has begun.
func checkSubjectToken(current *catalog.Catalog, subject string, token uint64) error {
	if current.SubjectTokens.GetToken(subject) > token {
		return fmt.Errorf("a later change of %s was made, so this one has stopped; it may have taken effect before", subject)
	}
	return nil
}

// fenceSubjectCommand is fenceCommand for a step of a change of subject. errSuperseded proves that no step with token
// has taken effect, or ever will.
func fenceSubjectCommand(subject string, token uint64, command control.Command) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if err := checkSubjectToken(current, subject, token); err != nil {
			return err
		}
		if current.SubjectTokens.GetToken(subject) < token {
			if err := checkFencingToken(token, current.SubjectTokens.GetLatest(), current.Version); err != nil {
				return err
			}
			change.SubjectTokens = catalog.SubjectTokens{{Subject: subject, Token: token}}
		}
		return command(current, change)
	}
}

// executeStep commits command as a step of the request's change of subject, and returns the catalog after it.
func (s *server) executeStep(
	ctx context.Context,
	r *request,
	subject string,
	command control.Command,
) (*catalog.Catalog, error) {
	_, after, err := s.commitFencedCommand(ctx, r, fenceSubjectCommand(subject, r.fencingToken, command))
	return after, err
}

func checkFencingToken(token, latestToken, catalogVersion uint64) error {
	switch {
	case token > catalogVersion:
		return fmt.Errorf("fencing token %d was not issued by this cluster", token)
	case token < latestToken:
		return errSuperseded
	default:
		return nil
	}
}

// fenceSingleCommand is fenceCommand for a request whose only command overwrites state. A repetition succeeds
// without effect, so errSuperseded proves that no attempt with token has taken effect, or ever will.
func fenceSingleCommand(token uint64, command control.Command) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if !current.FencingTokens.Covers(token) {
			return errFencingTokenExpired
		} else if slices.Contains(current.FencingTokens, token) {
			return nil
		}
		return fenceCommand(token, command)(current, change)
	}
}

// sendFencedAttempt is sendAttempt, but first gives a change a fencing token, which it keeps until it is superseded.
func (c *Client) sendFencedAttempt(ctx context.Context, urlIndex int, call *apiCall) error {
	return repeatWhileSuperseded(ctx, func() error {
		if call.method != http.MethodGet && !call.isDryRun && call.fencingToken == 0 {
			var response fencingTokenResponse
			issuance := apiCall{method: http.MethodPost, path: fencingTokenPath, result: &response}
			if err := c.sendAttempt(ctx, urlIndex, issuance); err != nil {
				return err
			}
			call.fencingToken = response.FencingToken
		}
		err := c.sendAttempt(ctx, urlIndex, *call)
		if isSuperseded(err) {
			call.fencingToken = 0
		}
		return err
	})
}
