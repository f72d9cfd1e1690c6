package session

import "testing"

// The model has two revocations of session reads, two concurrent calls of WaitForRoles that may repeat, and two nodes, of which
// the second joins later. Nodes restart on old disks, and are decommissioned or destroyed. A step may be delayed for any time.
// The invariant is that no node answers under roles that are older than those of a call which has succeeded.

type revocationDefect string

const (
	skipsSilentNode       revocationDefect = "the call skips a node after a timeout"
	skipsDecommissioned   revocationDefect = "the call skips a decommissioned node that has not reported its erasure"
	listsCachedNodes      revocationDefect = "the call lists the nodes that it knew before the revocation"
	trustsDisk            revocationDefect = "a restarted node serves by the roles on its disk"
	checksOnlyBeforeRead  revocationDefect = "a node checks the roles only before the read"
	confirmsCurrentCount  revocationDefect = "the call confirms the revocations that were stored after its start"
	confirmsBeforeWaiting revocationDefect = "the call stores its confirmation before the nodes have answered"
)

const revocationCount = 2

type nodePhase uint8

const (
	phaseUnregistered nodePhase = iota
	phaseActive
	phaseDecommissioned
	phaseErased
	phaseDestroyed
)

// modelNode has roles with the first version revocations.
type modelNode struct {
	phase       nodePhase
	isConfirmed bool
	version     uint8
	// readVersion is that of the roles which permitted the read in progress, if isReading is set.
	isReading   bool
	readVersion uint8
}

type modelCall struct {
	// version is zero before the call has read the roles.
	version   uint8
	isListed  bool
	isAwaited [2]bool
}

type revocationModel struct {
	// storedCount and confirmedCount are the directory's. succeededVersion is the highest of a call that has succeeded.
	storedCount, confirmedCount, succeededVersion uint8
	nodes                                         [2]modelNode
	calls                                         [2]modelCall
}

func expandNode(defect revocationDefect, model revocationModel, index int, emit emitFunc[revocationModel]) {
	node := model.nodes[index]
	addStep := func(action string, next modelNode) {
		changed := model
		changed.nodes[index] = next
		emit(action, changed, "")
	}
	if node.phase == phaseUnregistered {
		addStep("join", modelNode{phase: phaseActive})
	}
	if node.phase != phaseActive && node.phase != phaseDecommissioned {
		return
	}
	addStep("restart on the first disk", modelNode{phase: node.phase, isConfirmed: defect == trustsDisk})
	addStep("destroy", modelNode{phase: phaseDestroyed})
	next := node
	if next.phase++; next.phase == phaseErased {
		addStep("report the erasure", modelNode{phase: phaseErased})
	} else {
		addStep("decommission", next)
	}
	next = node
	next.isConfirmed, next.version = true, model.storedCount
	addStep("read the roles", next)
	switch next = node; {
	case node.isReading:
		if defect != checksOnlyBeforeRead {
			next.readVersion = node.version
		}
		if next.readVersion < model.succeededVersion {
			emit("answer", model, "a revoked user was served")
		}
		next.isReading, next.readVersion = false, 0
		addStep("answer", next)
	case node.isConfirmed:
		next.isReading, next.readVersion = true, node.version
		addStep("begin a read", next)
	}
}

func expandCall(defect revocationDefect, model revocationModel, index int, emit emitFunc[revocationModel]) {
	next := model
	call := &next.calls[index]
	switch {
	case call.version == 0 && model.storedCount == model.confirmedCount:
		next.succeededVersion = model.storedCount
		emit("succeed without a node", next, "")
	case call.version == 0:
		if call.version = model.storedCount; defect == confirmsBeforeWaiting {
			next.confirmedCount = call.version
		}
		emit("begin a call", next, "")
	case !call.isListed:
		call.isListed = true
		for nodeIndex, node := range model.nodes {
			call.isAwaited[nodeIndex] = node.phase == phaseActive || node.phase == phaseDecommissioned && defect != skipsDecommissioned
		}
		call.isAwaited[1] = call.isAwaited[1] && defect != listsCachedNodes
		emit("list the nodes", next, "")
	case call.isAwaited == [2]bool{}:
		next.succeededVersion, next.confirmedCount = max(model.succeededVersion, call.version), max(model.confirmedCount, call.version)
		if defect == confirmsCurrentCount {
			next.confirmedCount = model.storedCount
		}
		*call = modelCall{}
		emit("succeed", next, "")
	default:
		for nodeIndex, node := range model.nodes {
			if answered := model; call.isAwaited[nodeIndex] && (node.version >= call.version || defect == skipsSilentNode) {
				answered.calls[index].isAwaited[nodeIndex] = false
				emit("count a node", answered, "")
			}
		}
		*call = modelCall{}
		emit("fail", next, "")
	}
}

func TestModelOfRevocation(t *testing.T) {
	defects := []revocationDefect{
		skipsSilentNode, skipsDecommissioned, listsCachedNodes, trustsDisk, checksOnlyBeforeRead, confirmsCurrentCount, confirmsBeforeWaiting,
	}
	checkModel(t, defects, func(defect revocationDefect) (trace string, stateCount int) {
		initial := revocationModel{nodes: [2]modelNode{{phase: phaseActive, isConfirmed: true}}}
		return findViolation(initial, func(model revocationModel, emit emitFunc[revocationModel]) {
			if next := model; model.storedCount < revocationCount {
				next.storedCount++
				emit("store a revocation", next, "")
			}
			for index := range model.nodes {
				expandNode(defect, model, index, emit)
				expandCall(defect, model, index, emit)
			}
		})
	})
}
