package local

import (
	"context"
	"net"
	"os/exec"
	"runtime"
	"sync"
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

func TestCheckedPortIsFreeWhileOtherProcessesStart(t *testing.T) {
	cluster := new(Cluster)
	ports, err := cluster.choosePorts(1)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for range 300 {
		require.NoError(t, checkPortIsFree(ports[0]), "a child has inherited the previous check's listener")
	}
	runtime.KeepAlive(cluster)
}
