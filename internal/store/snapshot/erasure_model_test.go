package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The model follows one purged version, which is below the GC threshold and still in a table, while nodes send that table to
// each other. It explores every order of the transfers, erasures, crashes and the rounds that report the version erased.
const modelNodeCount, modelTransferCount = 3, 2

// modelDefect selects a broken variant of the protocol.
type modelDefect string

const (
	receiverUsesThreshold  modelDefect = "the receiver and its files have the GC threshold as their watermark until the installation"
	installsAtThreshold    modelDefect = "the installed checkpoint has the GC threshold as its watermark"
	abortedFilesAreIgnored modelDefect = "the files of an aborted transfer have no watermark"
	dataPrecedesAcceptance modelDefect = "data is sent before the first chunk is answered"
	acceptanceIsNotSampled modelDefect = "a report has only the watermark at its own time"
)

type modelNode struct {
	// hasVersion is set if a table of the checkpoint has the version, and hasObsoleteFile if an unreferenced file does.
	hasVersion, hasObsoleteFile bool
	// isUnaccounted is set if a defect hides those from the watermark.
	isUnaccounted bool
	// wasLow is set if the watermark was below the purge since the last report.
	wasLow, hasReported bool
}

type modelTransfer struct {
	sender, receiver int
	// isPinned and isAccepted are the states of the two ends. A message may arrive at any time after it was sent.
	isStarted, isPinned, isFirstChunkSent, isAccepted, isAnswered, isDataSent, isWritten bool
}

type modelState struct {
	nodes                [modelNodeCount]modelNode
	transfers            [modelTransferCount]modelTransfer
	isRoundLow, isErased bool
}

func (state *modelState) isWatermarkLow(node int, defect modelDefect) bool {
	local := state.nodes[node]
	isLow := (local.hasVersion || local.hasObsoleteFile) && !local.isUnaccounted
	for _, transfer := range state.transfers {
		isLow = isLow || transfer.sender == node && transfer.isPinned || transfer.receiver == node && transfer.isAccepted && defect != receiverUsesThreshold
	}
	return isLow
}

func (state *modelState) hasCopy() (hasCopy bool) {
	for _, node := range state.nodes {
		hasCopy = hasCopy || node.hasVersion || node.hasObsoleteFile
	}
	for _, transfer := range state.transfers {
		hasCopy = hasCopy || transfer.isPinned || transfer.isWritten
	}
	return hasCopy
}

// modelStep adds the successor that change makes, if isEnabled.
type modelStep func(isEnabled bool, change func(*modelState))

func (state *modelState) addNodeSteps(node int, defect modelDefect, addStep modelStep) {
	addStep(true, func(next *modelState) { next.nodes[node].hasVersion = false })
	addStep(true, func(next *modelState) { next.nodes[node].hasObsoleteFile = false })
	addStep(!state.nodes[node].hasReported, func(next *modelState) {
		local, isLow := &next.nodes[node], next.isWatermarkLow(node, defect)
		next.isRoundLow = next.isRoundLow || isLow || local.wasLow
		local.wasLow, local.hasReported = isLow && defect != acceptanceIsNotSampled, true
	})
	addStep(true, func(next *modelState) { // After a crash, the first report is low.
		next.nodes[node].wasLow = true
		for index := range next.transfers {
			if transfer := &next.transfers[index]; transfer.sender == node && transfer.isPinned {
				transfer.isPinned, next.nodes[node].hasObsoleteFile = false, true
			} else if transfer.receiver == node {
				next.abortTransfer(index, "")
			}
		}
	})
}

func (state *modelState) abortTransfer(index int, defect modelDefect) {
	transfer := &state.transfers[index]
	if receiver := &state.nodes[transfer.receiver]; transfer.isWritten {
		receiver.hasObsoleteFile, receiver.isUnaccounted = true, defect == abortedFilesAreIgnored
	}
	transfer.isAccepted, transfer.isWritten = false, false
}

func (state *modelState) addTransferSteps(index int, defect modelDefect, addStep modelStep) {
	transfer := state.transfers[index]
	for pair := range modelNodeCount * modelNodeCount {
		sender, receiver := pair/modelNodeCount, pair%modelNodeCount
		addStep(!transfer.isStarted && sender != receiver && state.nodes[sender].hasVersion, func(next *modelState) {
			next.transfers[index] = modelTransfer{sender: sender, receiver: receiver, isStarted: true, isPinned: true, isFirstChunkSent: true}
		})
	}
	addStep(transfer.isFirstChunkSent, func(next *modelState) {
		accepted := &next.transfers[index]
		accepted.isFirstChunkSent, accepted.isAccepted, accepted.isAnswered = false, true, true
		if next.isWatermarkLow(transfer.receiver, defect) && defect != acceptanceIsNotSampled {
			next.nodes[transfer.receiver].wasLow = true
		}
	})
	addStep(transfer.isPinned && (transfer.isAnswered || defect == dataPrecedesAcceptance), func(next *modelState) { next.transfers[index].isDataSent = true })
	addStep(transfer.isPinned, func(next *modelState) { next.transfers[index].isPinned = false })
	addStep(transfer.isDataSent && transfer.isAccepted, func(next *modelState) { next.transfers[index].isWritten = true })
	addStep(transfer.isAccepted, func(next *modelState) { next.abortTransfer(index, defect) })
	addStep(transfer.isWritten, func(next *modelState) {
		next.transfers[index].isAccepted, next.transfers[index].isWritten = false, false
		next.nodes[transfer.receiver].hasVersion, next.nodes[transfer.receiver].isUnaccounted = true, defect == installsAtThreshold
	})
}

// exploreErasure reports whether a file can have the version after it was reported erased, and whether that report is reachable.
func exploreErasure(defect modelDefect) (isViolated, reachesErased bool, stateCount int) {
	var initial modelState
	initial.nodes[0] = modelNode{hasVersion: true, wasLow: true}
	isVisited, pending := map[modelState]bool{initial: true}, []modelState{initial}
	for len(pending) > 0 {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if reachesErased = reachesErased || state.isErased; state.isErased && state.hasCopy() {
			return true, true, len(isVisited)
		}
		addStep := func(isEnabled bool, change func(*modelState)) {
			if isEnabled {
				next := state
				if change(&next); !isVisited[next] {
					isVisited[next], pending = true, append(pending, next)
				}
			}
		}
		isRoundComplete := true
		for node := range state.nodes {
			state.addNodeSteps(node, defect, addStep)
			isRoundComplete = isRoundComplete && state.nodes[node].hasReported
		}
		for index := range state.transfers {
			state.addTransferSteps(index, defect, addStep)
		}
		addStep(isRoundComplete, func(next *modelState) {
			next.isErased, next.isRoundLow = next.isErased || !next.isRoundLow, false
			for node := range next.nodes {
				next.nodes[node].hasReported = false
			}
		})
	}
	return false, reachesErased, len(isVisited)
}

func TestNoSentTableOutlastsTheReportOfItsErasure(t *testing.T) {
	isViolated, reachesErased, stateCount := exploreErasure("")
	t.Logf("%d states", stateCount)
	require.False(t, isViolated)
	require.True(t, reachesErased)
	for _, defect := range []modelDefect{receiverUsesThreshold, installsAtThreshold, abortedFilesAreIgnored, dataPrecedesAcceptance, acceptanceIsNotSampled} {
		isViolated, _, _ = exploreErasure(defect)
		require.True(t, isViolated, defect)
	}
}
