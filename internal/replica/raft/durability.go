package raft

import "slices"

// storeState passes a new term or vote to the log.
func (node *Node) storeState() {
	if node.isStateChanged {
		node.isStateChanged, node.needsSync = false, true
		_ = node.host.Append(nil, node.state) // Only entries can fail.
	}
}

// appendEntries replaces the log's suffix, and stores commitIndex atomically with it. A log with two configuration
// changes therefore shows the first to be committed, also after a restart.
func (node *Node) appendEntries(entries []Entry, commitIndex uint64) error {
	state := node.state
	state.CommitIndex = commitIndex
	if err := node.host.Append(entries, state); err != nil {
		return err
	}
	if keptIndex := entries[0].Index - 1; keptIndex < node.lastIndex {
		node.syncedIndex = min(node.syncedIndex, keptIndex)
		for index := range node.unsynced {
			if marker := &node.unsynced[index]; marker.Type == syncMarker {
				marker.Index = min(marker.Index, keptIndex)
			}
		}
	}
	last := &entries[len(entries)-1]
	node.state, node.lastIndex, node.lastTerm = state, last.Index, last.Term
	node.isStateChanged, node.needsSync = false, true
	return nil
}

// sendAfterSync sends message once everything that the node has stored until the next StartSync is durable.
func (node *Node) sendAfterSync(message Message) {
	node.needsSync = true
	if count := len(node.unsynced); count > 0 && isAcknowledgement(&message) {
		if last := &node.unsynced[count-1]; isAcknowledgement(last) && last.To == message.To && last.Term == message.Term {
			last.Index = max(last.Index, message.Index)
			return
		}
	}
	node.unsynced = append(node.unsynced, message)
}

func isAcknowledgement(message *Message) bool {
	return message.Type == AppendResponse && !message.IsRejected
}

// NeedsSync reports whether StartSync would start one. The host may call that arbitrarily late.
func (node *Node) NeedsSync() bool { return node.needsSync }

// StartSync reports whether the node needs a sync. The host must then make every earlier Append durable, and call
// FinishSync. Several syncs may be in progress, and must finish in order.
func (node *Node) StartSync() bool {
	if !node.needsSync {
		return false
	}
	node.needsSync = false
	node.unsynced = append(node.unsynced, Message{Type: syncMarker, Index: node.lastIndex})
	return true
}

// FinishSync ends the oldest sync, and sends the messages that waited for it.
func (node *Node) FinishSync() {
	count, hasOwnVote := 0, false
	for ; node.unsynced[count].Type != syncMarker; count++ {
		if message := &node.unsynced[count]; message.To != node.id {
			node.send(*message)
		} else if message.Term == node.state.Term {
			hasOwnVote = true
		}
	}
	node.syncedIndex = node.unsynced[count].Index
	node.unsynced = slices.Delete(node.unsynced, 0, count+1)
	switch {
	case node.role == Leader:
		node.FindProgress(node.id).MatchIndex = node.syncedIndex
		node.advanceCommit()
	case hasOwnVote:
		node.CountVote(node.id, node.state.Term)
	}
}
