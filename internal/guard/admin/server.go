package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/admin/dashboard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

const (
	// operationTimeout bounds the work on one request. An unfinished operation answers 503 and
	// continues when the client repeats it.
	operationTimeout = 3 * time.Second
	forwardTimeout   = operationTimeout + time.Second
	bodyReadTimeout  = 30 * time.Second
	// replicationDelay is how long a guard waits for a committed change to reach its own replica.
	replicationDelay    = 200 * time.Millisecond
	catalogPollInterval = 5 * time.Millisecond
)

type server struct {
	node                      *guard.Node
	credentials               *pki.Credentials
	peers                     caller
	fullStatus, summaryStatus *sharedStatus
	contracts                 *audit.TimelineCache
	history                   *historyRecorder
}

// request is an authenticated request.
type request struct {
	*http.Request
	token      string
	actor      protocol.KeyID
	isReadOnly bool
	body       []byte
	// fencingToken is set for a request that changes the cluster.
	fencingToken uint64
}

// handler returns a value for the JSON response body.
type handler func(ctx context.Context, r *request) (any, error)

// Serve serves the admin API of node, including the audit log, on address until ctx is cancelled.
func Serve(ctx context.Context, address string, credentials *pki.Credentials, node *guard.Node) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("admin API: %w", err)
	}
	dialPeer := pki.NewTLSDialer(credentials.GetClientConfig(pki.RoleGuard), &credentials.Revocations, connectTimeout)
	s := &server{
		node:          node,
		contracts:     audit.NewTimelineCache(node.GetDataDirectory()),
		credentials:   credentials,
		peers:         newCaller(dialPeer, true),
		fullStatus:    newSharedStatus(),
		summaryStatus: newSharedStatus(),
		history:       &historyRecorder{shards: map[protocol.ShardID]*shardRecord{}},
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { s.history.run(ctx, node) })
	defer s.peers.httpClient.CloseIdleConnections()
	background.Go(func() { remote.RunSummaryBuilder(ctx, s.getAuditConfig()) })
	return ops.ServeHTTP(ctx, tls.NewListener(listener, credentials.GetOptionalClientServerConfig()), s.buildRoutes())
}

func (s *server) buildRoutes() http.Handler {
	routes := map[string]handler{
		"GET /v1/status":                     s.getStatus,
		"GET /v1/activity":                   s.getActivity,
		"GET " + historyPath:                 s.getHistory,
		"GET " + cellsPath:                   s.listCells,
		"GET /v1/node":                       s.getNodeReport,
		"POST " + applyPath:                  s.routeApply,
		"POST " + planPath:                   s.routeToControlLeader(s.planTenants),
		"PUT /v1/workers/{name}/drain":       s.routeChange(s.setWorkersDrained),
		"POST " + drainPath:                  s.routeChange(s.setWorkersDrained),
		"POST " + retireGatewaysPath:         s.routeChange(s.retireGateways),
		"GET " + revocationsPath:             s.routeToControlLeader(s.listRevocations),
		"POST " + revocationsPath:            s.routeChange(s.revokeCertificates),
		"GET " + peersPath + "{name}":        s.hasPeer,
		"GET " + peersPath + "{name}/issued": s.getPeerIssueTime,
		"GET " + softwarePath:                s.getSoftware,
		"GET " + upgradePath:                 s.routeToControlLeader(s.getUpgradeStatus),
		"POST " + finalizePath:               s.routeChange(s.finalizeUpgrade),
		"POST /v1/members":                   s.routeChange(s.addMember),
		"DELETE /v1/members/{name}":          s.routeChange(s.removeMember),
		"POST /v1/shards":                    s.routeChange(s.addShard),
		"DELETE /v1/shards/{id}":             s.routeChange(s.removeShard),
		"POST " + movePath:                   s.routeChange(s.moveTenant),
		"POST " + acknowledgeRestorePath:     s.routeChange(s.acknowledgeRestore),
		http.MethodPost + " " + replicaPath:  requireFencingToken(s.serveReplicaChange),
		"POST " + fencingTokenPath:           s.routeToControlLeader(s.issueFencingToken),
	}
	for _, kind := range []KeyKind{APIKeys, AdminTokens} {
		keys := keyHandlers{s, kind}
		routes["GET /v1/"+string(kind)] = s.routeToControlLeader(keys.listKeys)
		routes["POST /v1/"+string(kind)] = s.routeChange(keys.createKeys)
		routes["DELETE /v1/"+string(kind)+"/{id}"] = s.routeChange(keys.revokeKey)
	}
	mux := http.NewServeMux()
	dashboard.Register(mux)
	mux.HandleFunc("GET "+pki.RevocationQueryPath, s.credentials.Revocations.ServeQuery)
	for pattern, handle := range routes {
		mux.Handle(pattern, s.requireToken(func(writer http.ResponseWriter, r *request) {
			result, err := runHandler(writer, r, handle)
			writeResponse(writer, result, err)
		}))
	}
	auditHandler := remote.NewHandler(s.getAuditConfig())
	tokenHandler := s.requireToken(func(writer http.ResponseWriter, r *request) {
		auditHandler.ServeHTTP(writer, r.Request)
	})
	mux.Handle("GET /v1/audit/", tokenHandler)
	for _, pattern := range remote.GatewayPatterns {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, r *http.Request) {
			if r.TLS != nil && s.credentials.VerifyClient(*r.TLS, pki.RoleGateway) == nil {
				auditHandler.ServeHTTP(writer, r)
			} else {
				tokenHandler.ServeHTTP(writer, r)
			}
		})
	}
	return mux
}

func (s *server) getAuditConfig() remote.HandlerConfig {
	return remote.HandlerConfig{DataDirectory: s.node.GetDataDirectory(), Contracts: s.contracts,
		GetCatalog: s.node.GetCatalog,
		Member:     s.node.GetMemberID(), PeerTransport: s.peers.httpClient.Transport,
		GetReplica: func(number uint32) remote.Replica {
			if group := s.node.GetGroup(number); group != nil {
				return group
			}
			return nil
		}}
}

// waitForCatalog reports whether the local catalog satisfies condition within replicationDelay.
func (s *server) waitForCatalog(condition func(*catalog.Catalog) bool) bool {
	return wait.Until(
		context.Background(),
		replicationDelay,
		catalogPollInterval,
		func() bool { return condition(s.node.GetCatalog()) },
	)
}

func newRetryError(format string, arguments ...any) error {
	return &Error{http.StatusServiceUnavailable, fmt.Sprintf(format, arguments...)}
}

func runHandler(writer http.ResponseWriter, r *request, handle handler) (any, error) {
	if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyReadTimeout)); err != nil {
		return nil, err
	}
	var err error
	if r.body, err = io.ReadAll(http.MaxBytesReader(writer, r.Body, config.MaxFileBytes)); err != nil {
		return nil, &Error{
			http.StatusBadRequest,
			fmt.Sprintf("read the request body (limit %d bytes): %v", config.MaxFileBytes, err),
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), operationTimeout)
	defer cancel()
	return handle(ctx, r)
}

// decodeBody decodes the JSON body, if there is one, and rejects unknown fields.
func (r *request) decodeBody(target any) error {
	decoder := json.NewDecoder(bytes.NewReader(r.body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return &Error{http.StatusBadRequest, "invalid JSON body: " + err.Error()}
	} else if len(bytes.TrimSpace(r.body[decoder.InputOffset():])) > 0 {
		return &Error{http.StatusBadRequest, "invalid JSON body: data after the first value"}
	}
	return nil
}

func writeResponse(writer http.ResponseWriter, result any, err error) {
	writer.Header().Set("Content-Type", "application/json")
	if err != nil {
		failure := &Error{getStatusCode(err), err.Error()}
		writer.WriteHeader(failure.StatusCode)
		result = errorBody{failure}
	} else if result == nil {
		result = struct{}{}
	}
	body, err := json.Marshal(result)
	if err != nil {
		slog.Error("encoding an admin response failed", "error", err)
		writeResponse(writer, nil, &Error{http.StatusInternalServerError, "encode the response: " + err.Error()})
		return
	}
	_, _ = writer.Write(body) // The client detects a truncated body.
	_, _ = writer.Write([]byte{'\n'})
}

// getStatusCode returns 503 for an error that a repeated request may overcome, and 422 for a refusal.
func getStatusCode(err error) int {
	var failure *Error
	if errors.As(err, &failure) {
		return failure.StatusCode
	}
	transientErrors := []error{
		guard.ErrNotLeader, guard.ErrOutcomeUnknown, replication.ErrClosed, core.ErrRetryable,
		context.DeadlineExceeded, context.Canceled,
	}
	for _, transient := range transientErrors {
		if errors.Is(err, transient) {
			return http.StatusServiceUnavailable
		}
	}
	return http.StatusUnprocessableEntity
}

// routeChange is routeToControlLeader for a request that changes the cluster, which it fences and logs.
func (s *server) routeChange(handle handler) handler {
	return requireFencingToken(s.routeToControlLeader(func(ctx context.Context, r *request) (any, error) {
		result, err := handle(ctx, r)
		slog.Info("admin request", "method", r.Method, "path", r.URL.Path, "token_id", r.actor, "error", err)
		return result, err
	}))
}

// routeToControlLeader runs handle if this guard leads the control group, and otherwise forwards the
// request once.
func (s *server) routeToControlLeader(handle handler) handler {
	return func(ctx context.Context, r *request) (any, error) {
		if s.node.GetLeader(protocol.ControlGroup) == s.node.GetMemberID() && s.node.IsCatalogFresh() {
			return handle(ctx, r)
		}
		if r.Header.Get(forwardedHeader) != "" {
			return nil, newRetryError("the control group is changing its leader")
		}
		var result json.RawMessage
		call := apiCall{method: r.Method, path: r.URL.RequestURI(), result: &result, fencingToken: r.fencingToken}
		if len(r.body) > 0 {
			if !json.Valid(r.body) {
				return nil, r.decodeBody(new(any))
			}
			call.body = json.RawMessage(r.body)
		}
		forwardContext, cancel := context.WithTimeout(r.Context(), forwardTimeout)
		defer cancel()
		err := s.callLeader(forwardContext, protocol.ControlGroup, r.token, call)
		return result, err
	}
}

// callLeader sends call to the group's leader, if that is another guard.
func (s *server) callLeader(ctx context.Context, group uint32, token string, call apiCall) error {
	leader := s.node.GetCatalog().GetMember(s.node.GetLeader(group))
	if leader == nil || leader.ID == s.node.GetMemberID() {
		return newRetryError(
			"%s has no leader; a majority of its replicas must be running and connected",
			protocol.GetGroupName(group),
		)
	}
	err := s.peers.send(ctx, "https://"+leader.AdminAddress, token, call)
	if err != nil && !errors.As(err, new(*Error)) {
		return newRetryError(
			"%s, the last known leader of %s, does not answer: %v",
			leader.Name,
			protocol.GetGroupName(group),
			err,
		)
	}
	return err
}

// executeCommand commits command, unless a request with a later fencing token has committed one.
func (s *server) executeCommand(
	ctx context.Context,
	r *request,
	command control.Command,
) (before, after *catalog.Catalog, err error) {
	return s.commitFencedCommand(ctx, r, fenceCommand(r.fencingToken, command))
}

// commitFencedCommand commits command, provided that the request's admin token is still valid at that log position.
func (s *server) commitFencedCommand(
	ctx context.Context,
	r *request,
	command control.Command,
) (before, after *catalog.Catalog, err error) {
	return s.node.ExecuteControl(ctx, r.actor, func(current *catalog.Catalog, change *catalog.Change) error {
		if current.Authenticate([]byte(r.token)) == nil {
			return errInvalidToken
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		return command(current, change)
	})
}
