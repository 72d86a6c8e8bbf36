package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestFencedCommandRunsAtMostOnceAndNeverAfterALaterOne(t *testing.T) {
	current, runCount := &catalog.Catalog{Version: 10}, 0
	countRun := func(*catalog.Catalog, *catalog.Change) error {
		runCount++
		return nil
	}
	// Each change passes through the formats of the log and of a snapshot.
	commit := func(command control.Command) error {
		change := &catalog.Change{Version: current.Version + 1}
		if err := command(current, change); err != nil {
			return err
		}
		next, err := current.ApplyEncoded(codec.Append(nil, change))
		require.NoError(t, err)
		current, err = new(catalog.Catalog).ApplyEncoded(codec.Append(nil, next.Snapshot()))
		return err
	}
	require.ErrorContains(t, commit(fenceSingleCommand(11, countRun)), "was not issued")
	require.NoError(t, commit(fenceSingleCommand(3, countRun)))
	require.NoError(t, commit(fenceCommand(5, changeNothing)))
	require.NoError(t, commit(fenceCommand(5, changeNothing)), "a request may have several commands")
	require.NoError(t, commit(fenceSingleCommand(3, countRun)))
	require.ErrorIs(t, commit(fenceSingleCommand(4, countRun)), errSuperseded)
	require.ErrorIs(t, commit(fenceCommand(3, countRun)), errSuperseded)

	require.ErrorContains(t, commit(fenceSubjectCommand("b", 99, countRun)), "was not issued")
	require.NoError(t, commit(fenceSubjectCommand("b", 2, changeNothing)), "other changes do not supersede it")
	require.NoError(t, commit(fenceSubjectCommand("a", 7, changeNothing)))
	require.NoError(t, commit(fenceCommand(6, changeNothing)), "it supersedes no other change")
	require.NoError(t, commit(fenceSubjectCommand("b", 2, changeNothing)), "it has begun")
	require.ErrorIs(t, commit(fenceSubjectCommand("b", 4, countRun)), errSuperseded)
	require.NoError(t, commit(fenceSubjectCommand("b", 8, changeNothing)))
	require.ErrorContains(t, commit(fenceSubjectCommand("b", 2, countRun)), "a later change of b was made")

	for range 2000 {
		require.NoError(t, commit(fenceCommand(current.Version, changeNothing)))
	}
	require.ErrorIs(t, commit(fenceSingleCommand(3, countRun)), errFencingTokenExpired)
	require.Equal(t, 1, runCount)
}
