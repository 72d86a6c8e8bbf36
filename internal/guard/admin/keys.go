package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// keyPropagationDelay passes between the commit of an API key and the answer, so that a script can use the key at once.
// By then every catalog without the key is stale, so no gateway can call the key invalid.
const keyPropagationDelay = protocol.MaxCatalogAge

// keysPerPage keeps a response far within its limits of time and size.
const keysPerPage = 20_000

// keyHandlers serves one kind of key, so that a request for API keys never touches an admin token.
type keyHandlers struct {
	*server
	kind KeyKind
}

func (h keyHandlers) hasKind(key *catalog.Key) bool {
	return key != nil && (key.Tenant == 0) == (h.kind == AdminTokens)
}

func convertKey(current *catalog.Catalog, key catalog.Key) Key {
	converted := Key{
		ID:        uint64(key.ID),
		KeySpec:   KeySpec{Label: key.Label, ReadOnly: key.ReadOnly},
		Created:   key.Created.UTC(),
		Revoked:   current.IsRevoked(&key),
		Expired:   key.IsExpired(current.Time),
		Suspended: current.Restore.Suspension.Covers(&key),
	}
	if key.Expires != 0 {
		converted.Expires = key.Expires.UTC()
	}
	if tenant := current.GetTenant(key.Tenant); tenant != nil {
		converted.Tenant = tenant.Name
	}
	return converted
}

// listKeys returns all keys or, with the query parameter after, the next keysPerPage keys above that ID.
func (h keyHandlers) listKeys(_ context.Context, r *request) (any, error) {
	current, keys, query := h.node.GetCatalog(), []Key{}, r.URL.Query()
	after, err := strconv.ParseUint(query.Get("after"), 10, 63)
	isPaged := query.Has("after")
	if isPaged && err != nil {
		return nil, &Error{http.StatusBadRequest, `the query parameter "after" must be the ID of a key, or 0`}
	}
	for key := range current.Keys.AllFrom(after + 1) {
		if isPaged && len(keys) == keysPerPage {
			break
		} else if h.hasKind(key) {
			keys = append(keys, convertKey(current, *key))
		}
	}
	return keys, nil
}

func (h keyHandlers) createKeys(ctx context.Context, r *request) (any, error) {
	var creations []KeyHash
	if err := r.decodeBody(&creations); err != nil {
		return nil, err
	}
	requested := make([]catalog.Key, len(creations))
	_, after, err := h.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) (err error) {
		for index, creation := range creations {
			if requested[index], err = h.buildKey(current, creation); err != nil {
				return err
			}
		}
		return control.CreateKeys(requested)(current, change)
	})
	if err != nil {
		return nil, err
	}
	keys := make([]Key, len(requested))
	for index, key := range requested {
		keys[index] = convertKey(after, *after.FindKey(key.Hash))
	}
	if h.kind == APIKeys {
		wait.Sleep(context.WithoutCancel(ctx), keyPropagationDelay)
	}
	return keys, nil
}

// Parse validates the fields that need no catalog, and returns a key without ID and Tenant.
func (k *KeyHash) Parse() (catalog.Key, error) {
	key := catalog.Key{Label: k.Label, ReadOnly: k.ReadOnly}
	hash, err := hex.DecodeString(k.SHA256)
	if err != nil || len(hash) != len(key.Hash) || catalog.SecretHash(hash) == catalog.HashSecret(nil) {
		return key, fmt.Errorf("sha256 must be the %d hexadecimal digits of a non-empty secret's hash", 2*len(key.Hash))
	}
	key.Hash = catalog.SecretHash(hash)
	if err := config.CheckName(key.Label); key.Label != "" && err != nil {
		return key, fmt.Errorf("label %w", err)
	}
	if !k.Expires.IsZero() {
		if key.Expires = protocol.Window(protocol.ClampTime(k.Expires).Unix()).Start(); key.Expires <= 0 {
			return key, errors.New("expires must be after 1970")
		}
	}
	return key, nil
}

func (h keyHandlers) buildKey(current *catalog.Catalog, creation KeyHash) (catalog.Key, error) {
	key, err := creation.Parse()
	switch tenant := current.FindTenant(creation.Tenant); {
	case err != nil:
		return key, err
	case h.kind == AdminTokens && (creation.Tenant != "" || key.Expires != 0):
		return key, errors.New("an admin token has no tenant, and does not expire")
	case h.kind == AdminTokens:
	case key.ReadOnly:
		return key, errors.New("only an admin token can be read-only")
	case tenant == nil || tenant.Deleted && current.FindKey(key.Hash) == nil:
		return key, fmt.Errorf("tenant %q does not exist; create it with 'floorguard apply'", creation.Tenant)
	default:
		key.Tenant = tenant.ID
	}
	return key, nil
}

func (h keyHandlers) revokeKey(ctx context.Context, r *request) (any, error) {
	id, parseErr := strconv.ParseUint(r.PathValue("id"), 10, 64)
	_, _, err := h.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		if parseErr != nil || !h.hasKind(current.GetKey(protocol.KeyID(id))) {
			return &Error{http.StatusNotFound, fmt.Sprintf("none of the %s has ID %q", h.kind, r.PathValue("id"))}
		}
		return control.RevokeKey(protocol.KeyID(id))(current, change)
	})
	return nil, err
}
