package local

import (
	"net"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestPortOfADetachedNodeStaysReservedWithoutItsCluster(t *testing.T) {
	cluster, err := Open(Options{Directory: t.TempDir(), NodeCount: 1, IsDetached: true})
	require.NoError(t, err)
	reservation := weak.Make(cluster.reservations[0].(*net.UnixListener))
	runtime.GC()
	require.NotNil(t, reservation.Value(), "the finalizer of a collected listener closes it")
}
