package catalog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestCheckResultStore(t *testing.T) {
	for _, value := range []string{
		"data-dir", "file:///shared/results", "s3://bucket", "s3://bucket/a/b?region=eu-west-1",
		"s3://bucket/a?endpoint=http://127.0.0.1:8333&use_path_style=true",
	} {
		require.NoError(t, catalog.CheckResultStore(value), value)
	}
	for _, value := range []string{
		"", "/shared", "file://shared/results", "file:shared", "file:///a?create_dir=1", "gs://bucket", "s3:///prefix",
		"s3://key:secret@bucket", "s3://bucket?endpoint=http://key:secret@host", "s3://bucket?endpoint=host", "s3://host:9000/b",
		"s3://bucket?profile=a", "s3://bucket?region=a&region=b", "s3://bucket?use_path_style=2", "s3://bucket#a", "s3://b?%",
		"file:///" + strings.Repeat("a", 1024),
	} {
		err := catalog.CheckResultStore(value)
		require.ErrorContains(t, err, "result_store", value)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestReplacedResultStoreIsListedUntilItsRequestIDsExpire(t *testing.T) {
	state := &catalog.Catalog{Settings: catalog.DefaultSettings, Time: protocol.Time(1e15)}
	replaceAfter := func(delay time.Duration, value string) error {
		change := &catalog.Change{Time: state.Time.Add(delay)}
		state = state.Apply(change)
		if err := state.ReplaceResultStore(value, change); err != nil {
			return err
		}
		var err error
		state, err = new(catalog.Catalog).ApplyEncoded(codec.Append(nil, state.Apply(change).Snapshot()))
		return err
	}
	require.Equal(t, catalog.LocalResultStore, state.GetResultStore())
	firstWindow := state.Time.Window()
	require.NoError(t, replaceAfter(0, "s3://first"))
	require.NoError(t, replaceAfter(time.Hour, "s3://second"))
	require.NoError(t, replaceAfter(time.Hour, catalog.LocalResultStore))
	require.NoError(t, replaceAfter(time.Hour, ""))
	require.Equal(t, []string{"s3://second", "s3://first"}, state.ListSharedResultStores(firstWindow))
	require.Empty(t, state.ListSharedResultStores(state.Time.Window()))

	require.NoError(t, replaceAfter(23*time.Hour, "s3://third"))
	require.Equal(t, []string{"s3://third", "s3://second"}, state.ListSharedResultStores(firstWindow))
	for index := range 6 {
		require.NoError(t, replaceAfter(0, fmt.Sprint("s3://bucket-", index)))
	}
	require.ErrorContains(t, replaceAfter(0, "s3://ninth"), "limit")
	require.NoError(t, replaceAfter(0, "s3://third"))
}

func TestPendingResultStoreIsNeitherUsedNorKept(t *testing.T) {
	state := &catalog.Catalog{Settings: catalog.DefaultSettings, Time: protocol.Time(1e15), ClusterVersion: 1}
	commit := func(edit func(*catalog.Change)) {
		change := &catalog.Change{Time: state.Time.Add(time.Hour), ClusterVersion: 1}
		edit(change)
		var err error
		state, err = new(catalog.Catalog).ApplyEncoded(codec.Append(nil, state.Apply(change).Snapshot()))
		require.NoError(t, err)
	}
	replace := func(value string) {
		commit(func(change *catalog.Change) { require.NoError(t, state.ReplaceResultStore(value, change)) })
		require.Equal(t, value, state.GetResultStore())
	}
	activate := func(url string) { commit(func(change *catalog.Change) { state.ActivateResultStore(url, change) }) }
	replace("s3://mistyped")
	require.Equal(t, catalog.LocalResultStore, state.GetActiveResultStore())
	replace("s3://first")
	activate("s3://mistyped")
	require.Empty(t, state.ListSharedResultStores(0))
	activate("s3://first")
	for index := range 20 {
		replace(fmt.Sprint("s3://mistyped-", index))
		require.Equal(t, "s3://first", state.GetActiveResultStore())
		require.Equal(t, []string{"s3://first"}, state.ListSharedResultStores(state.Time.Window()))
	}
	replace("s3://first")
	require.Equal(t, []catalog.ResultStore{{URL: "s3://first"}}, state.ResultStores)
	replace("s3://second")
	activate("s3://second")
	require.Equal(t, []string{"s3://second", "s3://first"}, state.ListSharedResultStores(state.Time.Window()))
}
