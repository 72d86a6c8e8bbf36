package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputAgeCountsTheWaitInTheKernel(t *testing.T) {
	socket, client := connectSocket(t, startLoop(t, returnLongDelay))
	start := time.Now()
	_, err := client.Write([]byte("request"))
	require.NoError(t, err)
	require.Eventually(
		t,
		func() bool { age, _ := socket.MeasureInputAge(); return age > 50*time.Millisecond },
		time.Minute,
		time.Millisecond,
	)
	age, isPeerClosed := socket.MeasureInputAge()
	require.LessOrEqual(t, age, time.Since(start))
	require.False(t, isPeerClosed)
	require.False(t, socket.HasRecentInput())

	require.NoError(t, client.Close())
	require.Eventually(
		t,
		func() bool { _, isPeerClosed := socket.MeasureInputAge(); return isPeerClosed },
		time.Minute,
		time.Millisecond,
	)
	laterAge, _ := socket.MeasureInputAge()
	require.GreaterOrEqual(t, laterAge, age, "a close is not input")
}
