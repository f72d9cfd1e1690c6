package tcpdial

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/virtualtime"
)

// newPath returns a path that loses the attempts of the first outage, and answers the others after roundTrip.
func newPath(outage, roundTrip time.Duration) func(context.Context) (net.Conn, error) {
	startTime := time.Now()
	return func(ctx context.Context) (net.Conn, error) {
		answered := time.After(roundTrip)
		if time.Since(startTime) < outage {
			answered = nil
		}
		select {
		case <-answered:
			connection, _ := net.Pipe()
			return connection, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func TestDialEndsSoonAfterAnOutageAndOutlastsASlowPath(t *testing.T) {
	for _, test := range []struct{ outage, roundTrip time.Duration }{{9050 * time.Millisecond, time.Millisecond}, {0, 3 * attemptTimeout}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := runAttempts(t.Context(), newPath(test.outage, test.roundTrip))
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), test.outage+attemptInterval+test.roundTrip)
		})
	}
}

func TestDialEndsWithItsContextOrARefusal(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := runAttempts(ctx, newPath(time.Hour, 0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = runAttempts(t.Context(), func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestDialClosesItsOtherConnections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		peers := make(chan net.Conn, 2)
		_, err := runAttempts(t.Context(), func(context.Context) (net.Conn, error) {
			time.Sleep(attemptInterval * 3 / 2)
			connection, peer := net.Pipe()
			peers <- peer
			return connection, nil
		})
		require.NoError(t, err)
		<-peers
		_, err = (<-peers).Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
