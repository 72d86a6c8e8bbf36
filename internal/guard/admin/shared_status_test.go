package admin

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestRequestsDuringABuildShareTheNextStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, release := newSharedStatus(), make(chan struct{})
		var buildCount uint64
		build := func() *Status {
			buildCount++
			<-release
			return &Status{Control: GroupStatus{Commit: buildCount}}
		}
		var requests sync.WaitGroup
		for index := range uint64(100) {
			requests.Go(func() {
				token, expected := "first", min(index+1, 2)
				if index == 99 {
					token, expected = "second", 3
				}
				status, err := shared.getStatus(t.Context(), token, build)
				assert.NoError(t, err)
				assert.Equal(t, expected, status.Control.Commit)
			})
			synctest.Wait()
		}
		close(release)
		requests.Wait()
		assert.EqualValues(t, 3, buildCount)
	})
}
