// Package admin is the guards' HTTPS administration API and its client.
//
// Only an admin token authenticates a caller; node certificates and tenant keys never do. Any guard
// accepts any request, and forwards a change to the leader with the caller's token. Every request is
// idempotent, and status 503 means "repeat it": an election is under way, or a long operation such as
// a replica's catch-up has not finished.
package admin

import (
	"crypto/rand"
	"encoding/hex"
	"time"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// ApplyRequest is the body of POST /v1/apply.
type ApplyRequest struct {
	config.TenantsFile
	// Prune deletes the tenants and contracts that the request omits.
	Prune  bool `json:"prune,omitempty"`
	DryRun bool `json:"dry_run,omitempty"`
}

// ApplyResult describes an applied or, with DryRun, a possible change.
type ApplyResult struct {
	Changes  []Change `json:"changes"`
	Warnings []string `json:"warnings"`
	// EffectiveWindow is the first window of the newest contracts, in Unix seconds, or 0 if none exist.
	EffectiveWindow int64 `json:"effective_window"`
	// Time is the cluster time of the change.
	Time time.Time `json:"time"`
	ZoneReport
}

// GetEffectiveDelay returns the time from the change until its contracts are in force.
func (r *ApplyResult) GetEffectiveDelay() time.Duration {
	return max(time.Unix(r.EffectiveWindow, 0).Sub(r.Time), 0)
}

// Change is one created, updated or deleted object.
type Change struct {
	Action string `json:"action"` // create, update or delete
	Kind   string `json:"kind"`   // settings, model, tenant or contract
	Tenant string `json:"tenant,omitempty"`
	Model  string `json:"model,omitempty"`
	// Fields lists the fields whose values differ.
	Fields []FieldChange `json:"fields"`
}

// FieldChange is a field's value before and after. A side is nil if the object does not exist there.
type FieldChange struct {
	Name   string `json:"name"`
	Before any    `json:"before"`
	After  any    `json:"after"`
}

// KeySpec describes a new API key or, with an empty Tenant, a new admin token.
type KeySpec struct {
	Tenant   string `json:"tenant,omitempty"`
	Label    string `json:"label,omitempty"`
	ReadOnly bool   `json:"read_only,omitempty"`
	// Expires, unless zero, ends an API key. It is truncated to seconds.
	Expires time.Time `json:"expires,omitzero"`
}

// KeyHash is an element of the body of POST /v1/keys and /v1/tokens. The client generates the
// secret, so it never leaves the client and a repeated request creates nothing more.
type KeyHash struct {
	KeySpec
	SHA256 string `json:"sha256"`
}

// Key is a stored API key or admin token.
type Key struct {
	ID uint64 `json:"id"`
	KeySpec
	Created time.Time `json:"created"`
	Revoked bool      `json:"revoked"`
	Expired bool      `json:"expired,omitzero"`
	// Suspended is set from a restore until its acknowledgement.
	Suspended bool `json:"suspended,omitzero"`
	// Secret is set only by Client.CreateKeys.
	Secret string `json:"secret,omitempty"`
}

// KeyKind selects API keys or admin tokens. Its value is their path segment.
type KeyKind string

// The kinds of key.
const (
	APIKeys     KeyKind = "keys"
	AdminTokens KeyKind = "tokens"
)

// GenerateSecret returns a secret of at least 128 random bits, with a prefix that tells its kind.
func GenerateSecret(kind KeyKind) string {
	if kind == AdminTokens {
		return "fga_" + rand.Text()
	}
	return "fgk_" + rand.Text()
}

func formatSecretHash(secret string) string {
	hash := catalog.HashSecret([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// Member is a guard process.
type Member struct {
	Name         string `json:"name"`
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	Zone         string `json:"zone,omitempty"`
	// Groups names the groups in which the member votes: "control" and "shard-N". In AddMember, nil
	// selects the groups in which all other members vote.
	Groups []string `json:"groups"`
}

type removalRequest struct {
	// Groups names the shards to leave. If it is empty, the member leaves the cluster.
	Groups []string `json:"groups,omitempty"`
	// AllowFewerVoters permits the removal of a voter that no other has replaced.
	AllowFewerVoters bool `json:"allow_fewer_voters,omitempty"`
}

// ShardPlacement names the members that host a shard, its preferred leader first.
type ShardPlacement struct {
	ID       int      `json:"id"`
	Replicas []string `json:"replicas"`
}

// Error is a failed request. It is the "error" field of the response body.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

type errorBody struct {
	Error *Error `json:"error"`
}
