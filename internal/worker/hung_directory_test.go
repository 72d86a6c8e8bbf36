package worker

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestExitDoesNotWaitForAHungDataDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, hungMount := &agent{config: &Config{Logger: slog.New(slog.DiscardHandler)}}, make(chan struct{})
		defer close(hungMount)
		a.stores.goroutines.Go(func() { <-hungMount })
		require.False(t, a.closeStores())
	})
}
