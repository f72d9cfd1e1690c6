package chaos

import (
	"context"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/internal/local"
)

// GetFaults returns the node's faults, for the scenario to change.
func (harness *Harness) GetFaults(node *local.Node) *Faults {
	faults, err := getOrCreate(harness, harness.faults, node, func() (*Faults, error) {
		faults, err := mapFaults(node.DataDirectory)
		if err == nil {
			faults.BuffersWrites.Store(harness.buffersWrites)
		}
		return faults, err
	})
	harness.RequireNoError(err, "open a node's faults")
	return faults
}

func getOrCreate[Value any](harness *Harness, values map[*local.Node]*Value, node *local.Node, create func() (*Value, error)) (_ *Value, err error) {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	if values[node] == nil {
		var created *Value
		if created, err = create(); err == nil {
			values[node] = created
		}
	}
	return values[node], err
}

func (harness *Harness) setDown(isDown bool, nodes ...*local.Node) {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	for _, node := range nodes {
		harness.downNodes[node] = isDown
	}
}

func (harness *Harness) isDown(node *local.Node) bool {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	return harness.downNodes[node]
}

// ExpectExit keeps the end of the nodes' processes from failing the run, until they are restarted.
func (harness *Harness) ExpectExit(nodes ...*local.Node) { harness.setDown(true, nodes...) }

// KillNodes sends SIGKILL to the nodes at the same time, and waits until they have ended.
func (harness *Harness) KillNodes(nodes ...*local.Node) {
	harness.reportUnexpectedExits()
	harness.ExpectExit(nodes...)
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(node.Kill)
	}
	harness.RequireNoError(group.Wait(), "kill nodes")
}

// LaunchNodes starts those of nodes that are down, without waiting until they serve.
func (harness *Harness) LaunchNodes(nodes ...*local.Node) {
	for _, node := range nodes {
		harness.RequireNoError(harness.Cluster.StartProcess(node), "start a node")
	}
	harness.setDown(false, nodes...)
}

// RestartNodes starts those of nodes that are down, and waits until their replicas are verified.
func (harness *Harness) RestartNodes(nodes ...*local.Node) {
	harness.LaunchNodes(nodes...)
	ctx, cancel := context.WithTimeout(harness.Context, recoveryTimeout)
	defer cancel()
	harness.RequireNoError(harness.Cluster.WaitUntilReady(ctx, nodes...), "restart nodes")
}

// RetireNodes kills the nodes for good: the final check neither restarts nor expects them.
func (harness *Harness) RetireNodes(nodes ...*local.Node) {
	harness.KillNodes(nodes...)
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	harness.retiredNodes = append(harness.retiredNodes, nodes...)
}

func (harness *Harness) signalNodes(signal syscall.Signal, nodes []*local.Node) {
	harness.setDown(signal == syscall.SIGSTOP, nodes...)
	for _, node := range nodes {
		harness.RequireNoError(node.SendSignal(signal), "signal a node")
	}
}

// PauseNodes sends SIGSTOP.
func (harness *Harness) PauseNodes(nodes ...*local.Node) { harness.signalNodes(syscall.SIGSTOP, nodes) }

// ResumeNodes sends SIGCONT.
func (harness *Harness) ResumeNodes(nodes ...*local.Node) {
	harness.signalNodes(syscall.SIGCONT, nodes)
}

// BlockMessages silently drops the peer messages from senders to receivers. Clients still reach every node.
func (harness *Harness) BlockMessages(senders, receivers []*local.Node) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			harness.GetFaults(sender).BlockedReceivers.Add(receiver.ID)
			harness.GetFaults(receiver).BlockedSenders.Add(sender.ID)
		}
	}
}

// IsolateNodes drops the peer messages between nodes and all others, in both directions.
func (harness *Harness) IsolateNodes(nodes ...*local.Node) {
	others := harness.ListOtherNodes(nodes...)
	harness.BlockMessages(nodes, others)
	harness.BlockMessages(others, nodes)
}

// HealNetwork ends every partition.
func (harness *Harness) HealNetwork() {
	for _, node := range harness.Cluster.Nodes {
		harness.GetFaults(node).BlockedSenders.Clear()
		harness.GetFaults(node).BlockedReceivers.Clear()
	}
}

// SetClockOffset shifts the node's wall clock from the true time.
func (harness *Harness) SetClockOffset(node *local.Node, offset time.Duration) {
	harness.GetFaults(node).ClockOffset.Store(int64(offset))
}

// ListOtherNodes returns the cluster's nodes except the given and the retired ones.
func (harness *Harness) ListOtherNodes(excluded ...*local.Node) []*local.Node {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(harness.Cluster.Nodes), func(node *local.Node) bool {
		return slices.Contains(excluded, node) || slices.Contains(harness.retiredNodes, node)
	})
}

// DrawNodes returns count distinct random nodes, except the given ones.
func (harness *Harness) DrawNodes(count int, excluded ...*local.Node) []*local.Node {
	nodes := harness.ListOtherNodes(excluded...)
	harness.Random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:count]
}

func getBackupDirectory(node *local.Node) string { return node.DataDirectory + ".backup" }

// BackUpDisk copies the data directory of a node that is down, replacing its previous copy.
func (harness *Harness) BackUpDisk(node *local.Node) {
	harness.copyDirectory(node.DataDirectory, getBackupDirectory(node))
}

// RestoreDisk replaces the data directory of a node that is down with its copy from BackUpDisk.
func (harness *Harness) RestoreDisk(node *local.Node) {
	harness.copyDirectory(getBackupDirectory(node), node.DataDirectory)
}

// WipeDisk removes the data directory of a node that is down. It returns under a new ID.
func (harness *Harness) WipeDisk(node *local.Node) {
	harness.RequireNoError(os.RemoveAll(node.DataDirectory), "wipe a data directory")
}

func (harness *Harness) copyDirectory(source, target string) {
	harness.RequireNoError(os.RemoveAll(target), "remove a directory")
	harness.RequireNoError(os.CopyFS(target, os.DirFS(source)), "copy a data directory")
}
