package chaos

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// dataDirectoryVariable tells a node's process its data directory, beside which its Faults are.
	dataDirectoryVariable = "CHAOS_DATA_DIRECTORY"
	faultPollInterval     = time.Millisecond
)

// Faults is the state of one node's injected faults. The harness and the node map it from the
// same file, so a change takes effect at once and survives a restart. Durations are in nanoseconds.
type Faults struct {
	// BlockedSenders and BlockedReceivers drop the peer messages from and to those nodes.
	BlockedSenders, BlockedReceivers NodeSet
	ClockOffset                      atomic.Int64
	SyncDelay                        atomic.Int64
	// The peer messages to SlowReceivers have SendDelay, LossPercent and, if it is positive, SendBytesPerSecond.
	SlowReceivers                              NodeSet
	SendDelay, LossPercent, SendBytesPerSecond atomic.Int64
	// IsDiskStalled blocks every write and sync.
	IsDiskStalled atomic.Bool
	// FailsSync makes every sync return EIO.
	FailsSync atomic.Bool
	// CapacityBytes, if positive, limits the size of the data directory.
	CapacityBytes atomic.Int64
	// BuffersWrites keeps the writes to files opened later in the process until they are synced,
	// so that SIGKILL loses them as a power failure would.
	BuffersWrites atomic.Bool
	// CrashCountdown, if positive, is decremented by each change to a table or manifest file. The
	// process kills itself instead of making the change that brings it to zero.
	CrashCountdown atomic.Int64
	CrashPoints    CrashPoints
	// hasCrashCountdown distinguishes a CrashCountdown that has expired from none.
	hasCrashCountdown atomic.Bool
	// CrashOperation is the fileOperation that CrashCountdown or CrashPoints last stopped.
	CrashOperation atomic.Uint32
	// CrashPurgeStep, if positive, is a position in purgeSteps, counted from 1. The process kills itself
	// once it has synced that command above CrashPurgeCutoff, before it acknowledges or applies it.
	CrashPurgeStep, CrashPurgeCutoff atomic.Int64
	// HoldsApply keeps committed entries unapplied.
	HoldsApply    atomic.Bool
	PinnedLeaders PinnedLeaders
}

// NodeSet is a set of node IDs below 4,096.
type NodeSet [64]atomic.Uint64

// Add adds node to the set.
func (set *NodeSet) Add(node identity.NodeID) { set[node/64].Or(1 << (node % 64)) }

// Replace makes nodes the only members. A node that stays a member is one at every moment.
func (set *NodeSet) Replace(nodes ...identity.NodeID) {
	var members NodeSet
	for _, node := range nodes {
		members.Add(node)
	}
	for index := range set {
		set[index].Store(members[index].Load())
	}
}

// Clear empties the set.
func (set *NodeSet) Clear() { set.Replace() }

func (set *NodeSet) containsNode(node identity.NodeID) bool {
	return int(node/64) < len(set) && set[node/64].Load()&(1<<(node%64)) != 0
}

// Clear ends every fault except BuffersWrites, which is harmless by itself.
func (faults *Faults) Clear() {
	faults.CrashPoints.Task.Store(0)
	faults.hasCrashCountdown.Store(false)
	faults.BlockedSenders.Clear()
	faults.BlockedReceivers.Clear()
	faults.SlowReceivers.Clear()
	for _, value := range []*atomic.Int64{&faults.SendDelay, &faults.LossPercent, &faults.SendBytesPerSecond} {
		value.Store(0)
	}
	for _, value := range []*atomic.Int64{&faults.ClockOffset, &faults.SyncDelay, &faults.CapacityBytes, &faults.CrashCountdown, &faults.CrashPurgeStep} {
		value.Store(0)
	}
	for _, flag := range []*atomic.Bool{&faults.IsDiskStalled, &faults.FailsSync, &faults.HoldsApply, &faults.PinnedLeaders.IsEnabled} {
		flag.Store(false)
	}
}

// mapFaults maps the faults of the node with dataDirectory, for the life of the process.
func mapFaults(dataDirectory string) (*Faults, error) {
	const size = int(unsafe.Sizeof(Faults{}))
	file, err := os.OpenFile(dataDirectory+".faults", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	truncateError := file.Truncate(int64(size))
	memory, mapError := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateError, mapError, file.Close()); err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return (*Faults)(unsafe.Pointer(&memory[0])), nil
}

// openHooks returns the hooks of a node that a Harness started, and otherwise none.
func openHooks() (server.Hooks, error) {
	dataDirectory := os.Getenv(dataDirectoryVariable)
	if dataDirectory == "" {
		return server.Hooks{}, nil
	}
	faults, err := mapFaults(dataDirectory)
	return server.Hooks{
		WrapFS:       func(inner env.FS) env.FS { return &faultyFS{FS: inner, faults: faults, dataDirectory: dataDirectory} },
		WrapClock:    func(inner env.Clock) env.Clock { return skewedClock{inner, faults} },
		WrapExecutor: func(inner env.Executor) env.Executor { return holdingExecutor{inner, faults} },
		WrapTransport: func(inner transport.Transport, loop env.Loop) transport.Transport {
			return &slowTransport{Transport: inner, loop: loop, faults: faults, peers: map[identity.NodeID]*heldMessages{}}
		},
		IsPeerBlocked: func(from, to identity.NodeID) bool {
			return faults.BlockedSenders.containsNode(from) || faults.BlockedReceivers.containsNode(to)
		},
	}, err
}

func waitWhileSet(flag *atomic.Bool) {
	for flag.Load() {
		time.Sleep(faultPollInterval)
	}
}

type skewedClock struct {
	env.Clock
	faults *Faults
}

func (clock skewedClock) GetWallTime() time.Time {
	return clock.Clock.GetWallTime().Add(time.Duration(clock.faults.ClockOffset.Load()))
}

type holdingExecutor struct {
	env.Executor
	faults *Faults
}

func (executor holdingExecutor) Submit(class env.TaskClass, task func()) {
	if class != env.TaskApply || !executor.faults.HoldsApply.Load() {
		executor.Executor.Submit(class, task)
		return
	}
	go func() {
		waitWhileSet(&executor.faults.HoldsApply)
		executor.Executor.Submit(class, task)
	}()
}

// startCrashCountdown makes the node crash after operationCount file operations, unless cancelCrashCountdown comes first.
func (faults *Faults) startCrashCountdown(operationCount int64) {
	faults.CrashCountdown.Store(operationCount)
	faults.hasCrashCountdown.Store(true)
}

// cancelCrashCountdown reports whether the countdown has expired already. The process may not have exited yet.
func (faults *Faults) cancelCrashCountdown() (hasExpired bool) {
	return faults.hasCrashCountdown.Swap(false) && faults.CrashCountdown.Swap(0) <= 0
}
