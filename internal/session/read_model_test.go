package session

import (
	"flag"
	"math/bits"
	"testing"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The model has two keys, on one or two shards, and the production Token, which is encoded and decoded between any two steps.
// Every state that a shard has ever applied may answer a read at any time. That includes each lagging follower, deposed leader,
// removed replica and old disk, and assumes nothing about the refusal of a replica without a leader.
//
// A change is a put or a purge, and its commit timestamp identifies it. The invariant is that a read returns, for each key, a change
// at least as new as any that the session has received, and as any purge that the cluster has reported erased.

var logStepCount = flag.Int("log-steps", 5, "the most steps of the shards in the model of session reads")

const maxSessionStepCount, maxAppliedStateCount = 2, 16

type readDefect string

const (
	ignoresToken          readDefect = "a replica ignores the token"
	ignoresPrepared       readDefect = "a replica ignores prepared writes"
	comparesLogged        readDefect = "a deposed leader compares the token with its last logged timestamp"
	servesUncommitted     readDefect = "a deposed leader serves an uncommitted entry"
	ignoresSplit          readDefect = "a parent serves the keys of its child"
	advancesFrozen        readDefect = "a merged shard still logs requested timestamps"
	ignoresThreshold      readDefect = "a replica reads below its threshold to avoid a prepared write"
	erasesOnQuorum        readDefect = "an erasure does not wait for a replica without a leader"
	ignoresCluster        readDefect = "a restored cluster accepts the token"
	evictsSpans           readDefect = "a full token drops its older spans"
	usesFirstKey          readDefect = "a scan takes the timestamp of its first key"
	ignoresReadResults    readDefect = "a read does not raise the token"
	ignoresWriteResults   readDefect = "a write does not raise the token"
	ignoresPreconditions  readDefect = "a failed precondition does not raise the token"
	ignoresReceipts       readDefect = "a receipt does not raise the token"
	ignoresFeedEvents     readDefect = "a feed event does not raise the token"
	raisesToReceiptCutoff readDefect = "a receipt raises the token to its cutoff"
)

// keySet has bit 0 for the key "a", and bit 1 for "b".
type keySet uint8

const bothKeys keySet = 3

var (
	modelSpans = [...]keyspan.Span{1: {Start: []byte("a"), End: []byte("b")}, 2: {Start: []byte("b")}, 3: {Start: []byte("a")}}
	keyNames   = [...]string{1: "a", 2: "b", 3: "a and b"}
)

func (keys keySet) containsKey(key int) bool { return keys>>key&1 != 0 }

// appliedState is a shard after one entry.
type appliedState struct {
	// changes has, for each key, the bit of each change's timestamp.
	changes [2]uint16
	keys    keySet
	// preparedTimestamp is that of the unresolved part of the cross-shard write, or zero.
	highestTimestamp, preparedTimestamp, threshold, clusterID uint8
}

func (state appliedState) findChange(key int, timestamp uint8) uint8 {
	return uint8(max(bits.Len16(state.changes[key]&(2<<timestamp-1)), 1) - 1)
}

type readModel struct {
	// history has the states that a replica may have. shards has the current state of each key's shard.
	history [maxAppliedStateCount]appliedState
	shards  [2]appliedState
	// commitTimestamp is that of the cross-shard write, once it is decided.
	commitTimestamp                uint8
	hasPrepared                    bool
	historyCount                   uint8
	received, erased               [2]uint8
	logStepCount, sessionStepCount uint8
	token                          string
}

// logEntry applies an entry to the shard of key, above the commit timestamp of an ordered write.
func (model *readModel) logEntry(key int, apply func(*appliedState)) {
	state := model.shards[key]
	state.highestTimestamp = max(state.highestTimestamp, model.commitTimestamp) + 1
	apply(&state)
	model.publishState(state)
}

func (model *readModel) publishState(state appliedState) {
	model.history[model.historyCount] = state
	model.historyCount++
	for key := range model.shards {
		if state.keys.containsKey(key) {
			model.shards[key] = state
		}
	}
}

type readSearch struct {
	defect          readDefect
	maxSegmentCount int
}

func (search readSearch) expandLog(model readModel, emit emitFunc[readModel]) {
	addStep := func(action string, change func(next *readModel)) {
		next := model
		next.logStepCount++
		change(&next)
		emit(action, next, "")
	}
	left, right := model.shards[0], model.shards[1]
	for key, shard := range model.shards {
		addStep("change "+keyNames[1<<key], func(next *readModel) {
			next.logEntry(key, func(state *appliedState) { state.changes[key] |= 1 << state.highestTimestamp })
		})
		if shard.preparedTimestamp != 0 && model.commitTimestamp != 0 {
			addStep("resolve "+keyNames[1<<key], func(next *readModel) {
				next.logEntry(key, func(state *appliedState) {
					state.preparedTimestamp, state.changes[key] = 0, state.changes[key]|1<<model.commitTimestamp
				})
			})
		}
	}
	addStep("erase the history of a", func(next *readModel) { search.eraseHistory(next) })
	commit := max(left.highestTimestamp, right.preparedTimestamp) + 1
	switch {
	case left.keys == bothKeys:
		addStep("split", func(next *readModel) {
			next.logEntry(0, func(state *appliedState) { state.keys = 1 })
			next.logEntry(1, func(state *appliedState) { state.keys = 2 })
		})
		if left.clusterID == 1 {
			addStep("restore the empty backup", func(next *readModel) {
				next.logEntry(0, func(state *appliedState) { state.changes, state.clusterID = [2]uint16{}, 2 })
				next.erased, next.commitTimestamp = [2]uint8{}, 0
			})
		}
	case !model.hasPrepared:
		addStep("prepare a and b", func(next *readModel) {
			next.hasPrepared = true
			for key := range next.shards {
				next.logEntry(key, func(state *appliedState) { state.preparedTimestamp = state.highestTimestamp })
			}
		})
	case left.preparedTimestamp != 0 && model.commitTimestamp == 0 && right.changes[1]>>commit&1 == 0:
		addStep("decide", func(next *readModel) {
			next.logEntry(0, func(state *appliedState) { state.highestTimestamp = commit })
			next.commitTimestamp = commit
		})
	}
	if left.keys != bothKeys && left.preparedTimestamp+right.preparedTimestamp == 0 {
		addStep("merge", func(next *readModel) {
			if search.defect == advancesFrozen {
				next.history[next.historyCount] = right
				next.history[next.historyCount].highestTimestamp, next.historyCount = 15, next.historyCount+1
			}
			next.logEntry(0, func(state *appliedState) {
				state.keys, state.changes[1], state.threshold = bothKeys, right.changes[1], max(state.threshold, right.threshold)
				state.highestTimestamp = max(state.highestTimestamp, right.highestTimestamp+1)
			})
		})
	}
}

// eraseHistory compacts the key "a" through the present, and reports its last change erased.
func (search readSearch) eraseHistory(model *readModel) {
	model.logEntry(0, func(state *appliedState) {
		state.threshold = state.highestTimestamp
		if last := state.findChange(0, state.threshold); last != 0 {
			state.changes[0], model.erased[0] = 1<<last, last
		}
	})
	for index, state := range model.history[:model.historyCount-1] {
		if state.keys.containsKey(0) && search.defect != erasesOnQuorum {
			model.history[index] = appliedState{}
		}
	}
}

func (search readSearch) decodeToken(model *readModel) *Token {
	decoded, err := DecodeToken(model.token)
	if err != nil {
		panic(err)
	}
	token := NewToken(decoded.GetClusterID(), search.maxSegmentCount)
	token.Merge(decoded)
	return token
}

// receiveResult returns the model after the session has received changes, which observe passes to its token.
func (search readSearch) receiveResult(model readModel, changes [2]uint8, skippingDefect readDefect, observe func(*Token)) readModel {
	token := search.decodeToken(&model)
	if search.defect == evictsSpans {
		token = NewToken(1, search.maxSegmentCount)
	}
	if search.defect != skippingDefect {
		observe(token)
	}
	model.received = [2]uint8{max(model.received[0], changes[0]), max(model.received[1], changes[1])}
	model.token, model.sessionStepCount = token.Encode(), model.sessionStepCount+1
	return model
}

// expandResults lets the session receive each committed change of its cluster in each way, possibly before any shard has resolved it.
func (search readSearch) expandResults(model readModel, emit emitFunc[readModel]) {
	for key, shard := range model.shards {
		name, span := keyNames[1<<key], pb.NewSpan(modelSpans[1<<key])
		for timestamp := uint64(1); timestamp < 16 && shard.clusterID == 1; timestamp++ {
			if shard.changes[key]>>timestamp&1 == 0 && timestamp != uint64(model.commitTimestamp) {
				continue
			}
			var changes [2]uint8
			changes[key] = uint8(timestamp)
			write := &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{span}}}
			emit("receive the write of "+name, search.receiveResult(model, changes, ignoresWriteResults, func(token *Token) {
				token.ObserveResponse(write, &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: timestamp}})
			}), "")
			edit := &pb.Request{Write: &pb.WriteRequest{Precondition: &pb.Precondition{Key: span.Start}}}
			emit("fail a precondition on "+name, search.receiveResult(model, changes, ignoresPreconditions, func(token *Token) {
				token.ObserveResponse(edit, &pb.Response{Error: &pb.Error{ReadTimestamp: timestamp}})
			}), "")
			emit("receive the feed event of "+name, search.receiveResult(model, changes, ignoresFeedEvents, func(token *Token) {
				token.ObserveChange(&pb.Change{Key: span.Start, Timestamp: timestamp})
			}), "")
			receipt := &pb.Purge{Spans: []*pb.Span{span}, Cutoff: timestamp - 1, CommitTimestamp: timestamp}
			if search.defect == raisesToReceiptCutoff {
				receipt.CommitTimestamp = receipt.Cutoff
			}
			emit("receive the receipt of "+name, search.receiveResult(model, changes, ignoresReceipts, func(token *Token) {
				token.ObserveMessage(receipt)
			}), "")
		}
	}
}

// listTimestamps returns the range from which a replica in state may choose the timestamp of a read. It may be empty.
func (search readSearch) listTimestamps(state appliedState, minTimestamp uint8) (lowest, highest uint8) {
	lowest, highest = max(minTimestamp, state.threshold), state.highestTimestamp
	if state.preparedTimestamp != 0 && search.defect != ignoresPrepared {
		highest = state.preparedTimestamp - 1
	}
	switch search.defect {
	case ignoresToken:
		lowest = state.threshold
	case ignoresThreshold:
		lowest = minTimestamp
	case comparesLogged:
		if lowest == highest+1 {
			lowest = highest
		}
	}
	return lowest, highest
}

func (search readSearch) expandReads(model readModel, emit emitFunc[readModel]) {
	token := search.decodeToken(&model)
	for keys := keySet(1); keys <= bothKeys; keys++ {
		request := &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(modelSpans[keys])}}
		if token.SetSessionField(request); search.defect == usesFirstKey {
			request.Scan.Session.MinTimestamp = token.GetMinTimestamp(keyspan.FromKey(request.Scan.Span.Start))
		}
		isEmitted := map[[3]uint8]bool{}
		for _, state := range model.history[:model.historyCount] {
			if search.defect == ignoresSplit && state.keys == 1 {
				state.keys = bothKeys
			} else if search.defect == servesUncommitted {
				state.highestTimestamp++
				state.changes[0] |= 1 << state.highestTimestamp
			}
			if state.keys&keys != keys || uint64(state.clusterID) != request.Scan.Session.ClusterId && search.defect != ignoresCluster {
				continue
			}
			for timestamp, highest := search.listTimestamps(state, uint8(request.Scan.Session.MinTimestamp)); timestamp <= highest; timestamp++ {
				var changes [2]uint8
				for key := range changes {
					if !keys.containsKey(key) {
						continue
					}
					if changes[key] = state.findChange(key, timestamp); changes[key] < model.received[key] {
						emit("read "+keyNames[keys], model, "the result is older than what the session has received")
					} else if changes[key] < model.erased[key] && state.clusterID == model.shards[0].clusterID {
						emit("read "+keyNames[keys], model, "the result is older than a change that is reported erased")
					}
				}
				if result := [3]uint8{changes[0], changes[1], timestamp}; model.sessionStepCount < maxSessionStepCount && !isEmitted[result] {
					isEmitted[result] = true
					emit("read "+keyNames[keys], search.receiveResult(model, changes, ignoresReadResults, func(token *Token) {
						token.ObserveResponse(request, &pb.Response{Scan: &pb.ScanPage{ReadTimestamp: uint64(timestamp)}})
					}), "")
				}
			}
		}
	}
}

func (search readSearch) findViolation() (trace string, stateCount int) {
	initial := readModel{token: NewToken(1, search.maxSegmentCount).Encode()}
	initial.publishState(appliedState{keys: bothKeys, highestTimestamp: 1, clusterID: 1})
	return findViolation(initial, func(model readModel, emit emitFunc[readModel]) {
		if int(model.logStepCount) < *logStepCount {
			search.expandLog(model, emit)
		}
		if model.sessionStepCount < maxSessionStepCount {
			search.expandResults(model, emit)
		}
		search.expandReads(model, emit)
	})
}

func TestModelOfSessionReads(t *testing.T) {
	defects := []readDefect{
		ignoresToken, ignoresPrepared, comparesLogged, servesUncommitted, ignoresSplit, advancesFrozen, ignoresThreshold, erasesOnQuorum,
		ignoresCluster, evictsSpans, usesFirstKey, ignoresReadResults, ignoresWriteResults, ignoresPreconditions, ignoresReceipts,
		ignoresFeedEvents, raisesToReceiptCutoff,
	}
	checkModel(t, defects, func(defect readDefect) (trace string, stateCount int) {
		for _, maxSegmentCount := range []int{MaxSegmentCount, 2, 1} {
			trace, addedCount := readSearch{defect, maxSegmentCount}.findViolation()
			if stateCount += addedCount; trace != "" {
				return trace, stateCount
			}
		}
		return "", stateCount
	})
}
