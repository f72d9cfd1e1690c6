package client

// pendingCalls holds the unanswered calls of a connection by tag. Tags are consecutive, so a
// slice serves as the map, and its tail as the send queue.
type pendingCalls struct {
	// calls[i] has the tag firstTag+i, or is nil once it is removed.
	calls    []*call
	firstTag uint64
	// unsentTag is the lowest tag that was not handed to the stream.
	unsentTag uint64
	window    sendWindow
}

// getEndTag returns the tag of the next call that is added.
func (pending *pendingCalls) getEndTag() uint64 { return pending.firstTag + uint64(len(pending.calls)) }

// findCall returns the call with tag, or nil.
func (pending *pendingCalls) findCall(tag uint64) *call {
	if tag < pending.firstTag || tag >= pending.getEndTag() {
		return nil
	}
	return pending.calls[tag-pending.firstTag]
}

// removeCall removes and returns the call with tag, or nil. A call removed before it was sent is never sent.
func (pending *pendingCalls) removeCall(tag uint64) *call {
	removed := pending.findCall(tag)
	if removed == nil {
		return nil
	}
	pending.calls[tag-pending.firstTag] = nil
	if tag < pending.unsentTag {
		pending.window.startTag = max(pending.window.startTag, tag+1)
	}
	for len(pending.calls) > 0 && pending.calls[0] == nil {
		pending.calls = pending.calls[1:]
		pending.firstTag++
	}
	pending.unsentTag = max(pending.unsentTag, pending.firstTag)
	pending.window.startTag = max(pending.window.startTag, pending.firstTag)
	return removed
}

// takeUnsent appends the attempts of one message to attempts, and returns an upper bound of their
// encoded size.
func (pending *pendingCalls) takeUnsent(attempts []attempt) (taken []attempt, size int) {
	for ; pending.unsentTag < pending.getEndTag(); pending.unsentTag++ {
		call := pending.findCall(pending.unsentTag)
		if call == nil {
			pending.window.startTag++
			continue
		}
		attemptSize := len(call.payload) + maxAttemptOverheadBytes
		if (size > 0 && size+attemptSize > maxMessageBytes) || pending.unsentTag >= pending.window.getEndTag() {
			break
		}
		size += attemptSize
		attempts = append(attempts, attempt{tag: pending.unsentTag, isDirect: call.isDirect, id: call.id, cutoff: call.cutoff, payload: call.payload})
	}
	return attempts, size
}
