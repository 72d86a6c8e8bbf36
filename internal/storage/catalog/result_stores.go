package catalog

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// LocalResultStore is the value of the setting result_store that selects each worker's data directory.
	LocalResultStore = "data-dir"
	// maxResultStores bounds the reads of one lookup.
	maxResultStores        = 8
	maxResultStoreURLBytes = 1024
	// resultStoreOverlap exceeds the time for which a worker that has missed a change of the setting gets tickets.
	resultStoreOverlap = time.Minute
)

// ResultStore is a value of the setting result_store. Catalog.ResultStores has the current one first, and then the
// earlier ones that may still have results. An empty list means LocalResultStore.
type ResultStore struct {
	URL string
	// ReplacedAt is 0 for the current store, and for the one that stays in use while that is pending.
	ReplacedAt protocol.Time
	// IsPending says that no worker has written to the current store yet. It has no result, and may not exist, so no
	// gateway reads it. It needs cluster version 1.
	IsPending bool
}

// Code implements codec.Codable.
func (s *ResultStore) Code(c *codec.Coder) {
	codec.String(c, &s.URL)
	codec.Int(c, &s.ReplacedAt)
	if c.GetClusterVersion() >= 1 {
		codec.Flags(c, &s.IsPending)
	} else if c.IsDecoding() {
		s.IsPending = false
	}
}

// GetResultStore returns the setting result_store.
func (c *Catalog) GetResultStore() string {
	if len(c.ResultStores) == 0 {
		return LocalResultStore
	}
	return c.ResultStores[0].URL
}

// GetPendingResultStore returns the setting result_store if no worker has written to it yet, or else "".
func (c *Catalog) GetPendingResultStore() string {
	if len(c.ResultStores) == 0 || !c.ResultStores[0].IsPending {
		return ""
	}
	return c.ResultStores[0].URL
}

// GetActiveResultStore returns the value of result_store to which workers write results.
func (c *Catalog) GetActiveResultStore() string { return c.listUsedResultStores()[0].URL }

// listUsedResultStores omits a pending store. The list begins with the active one.
func (c *Catalog) listUsedResultStores() []ResultStore {
	stores := c.ResultStores
	if c.GetPendingResultStore() != "" {
		stores = stores[1:]
	}
	if len(stores) == 0 {
		return []ResultStore{{URL: LocalResultStore}}
	}
	return stores
}

// ListSharedResultStores returns the URLs of the shared stores that may have the result of a ticket of window or later.
func (c *Catalog) ListSharedResultStores(window protocol.Window) (urls []string) {
	for _, store := range c.ResultStores {
		if store.URL != LocalResultStore && !store.IsPending && store.mayHaveWindow(window) {
			urls = append(urls, store.URL)
		}
	}
	return urls
}

func (s ResultStore) mayHaveWindow(window protocol.Window) bool {
	return s.ReplacedAt == 0 || window <= s.ReplacedAt.Add(resultStoreOverlap).Window()
}

// GetOldestResultWindow returns the window before which every ticket's request ID has expired, so that no client can
// ask for its result.
func (c *Catalog) GetOldestResultWindow() protocol.Window {
	earliest, _ := c.GetTimeBounds()
	return earliest.Add(-c.Settings.RequestIDRetention).Add(-c.Settings.RequestTimeout).Window()
}

// ReplaceResultStore makes change set result_store to value, unless that is empty.
func (c *Catalog) ReplaceResultStore(value string, change *Change) error {
	if value == "" || value == c.GetResultStore() {
		return nil
	}
	if err := CheckResultStore(value); err != nil {
		return err
	}
	stores, used := c.listStoresAfterActivation(value, change), c.listUsedResultStores()
	if len(stores) > maxResultStores {
		return fmt.Errorf("result_store has had %d values within request_id_retention, which is the limit; "+
			"use one of them, or wait", maxResultStores)
	}
	if c.ClusterVersion >= 1 && value != LocalResultStore && value != used[0].URL {
		stores = append([]ResultStore{{URL: value, IsPending: true}}, used...)
	}
	change.ResultStores = stores
	return nil
}

// ActivateResultStore makes change replace the active store, if url is that of the pending one.
func (c *Catalog) ActivateResultStore(url string, change *Change) {
	if url != "" && url == c.GetPendingResultStore() {
		change.ResultStores = c.listStoresAfterActivation(url, change)
	}
}

func (c *Catalog) listStoresAfterActivation(value string, change *Change) []ResultStore {
	stores := []ResultStore{{URL: value}}
	for _, store := range c.listUsedResultStores() {
		if store.ReplacedAt == 0 {
			store.ReplacedAt = max(c.Time, change.Time)
		}
		if store.URL != value && store.URL != LocalResultStore && store.mayHaveWindow(c.GetOldestResultWindow()) {
			stores = append(stores, store)
		}
	}
	return stores
}

// CheckResultStore returns an error unless value is valid for the setting result_store. The error omits value, which
// may have a secret.
func CheckResultStore(value string) error {
	if value == LocalResultStore {
		return nil
	}
	location, err := url.Parse(value)
	switch {
	case len(value) > maxResultStoreURLBytes:
		return fmt.Errorf("result_store has %d bytes, expected at most %d", len(value), maxResultStoreURLBytes)
	case err != nil || location.Fragment != "":
	case location.User != nil:
		return errors.New("result_store must have no credentials; give them in the environment of workers and gateways")
	case location.Scheme == "file" && location.Host == "" && location.RawQuery == "" && path.IsAbs(location.Path):
		return nil
	case location.Scheme == "s3" && location.Host != "" && location.Port() == "":
		return checkS3Parameters(location.RawQuery)
	}
	return errors.New("result_store must be s3://BUCKET/PREFIX, file:///ABSOLUTE/PATH or " + LocalResultStore)
}

func checkS3Parameters(rawQuery string) error {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return errors.New("result_store has a malformed query")
	}
	for name, values := range parameters {
		isValid := name == "region" && values[0] != "" ||
			name == "use_path_style" && slices.Contains([]string{"true", "false"}, values[0])
		if endpoint, err := url.Parse(values[0]); name == "endpoint" && err == nil {
			isValid = (endpoint.Scheme == "http" || endpoint.Scheme == "https") && endpoint.Host != "" && endpoint.User == nil
		}
		if !isValid || len(values) > 1 {
			return fmt.Errorf("result_store has an invalid parameter %q; expected at most one each of region=NAME, "+
				"endpoint=http[s]://HOST and use_path_style=true|false", name)
		}
	}
	return nil
}
