package main

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// sessionEvent is one answer to a session: it has received the state of spans at timestamp.
type sessionEvent struct {
	spans     []span
	timestamp uint64
	// isSessionRead is set for an answer that must not be older than the earlier ones.
	isSessionRead bool
}

// session is one end user, with one call in progress. It follows SessionRead in kv.proto.
type session struct {
	*auditRun
	events *[]sessionEvent
	// timestamps has the highest received timestamp of each key of makeKey.
	timestamps map[string]uint64
}

var hotKeys = listHotKeys()

func listHotKeys() (keys []string) {
	for index := range tenantCount * keysPerTenant {
		keys = append(keys, makeKey(index/keysPerTenant, index%keysPerTenant))
	}
	return keys
}

func (run *auditRun) startSession() *session {
	started := &session{auditRun: run, events: new([]sessionEvent), timestamps: map[string]uint64{}}
	run.record.mutex.Lock()
	defer run.record.mutex.Unlock()
	run.record.sessions = append(run.record.sessions, started.events)
	return started
}

func (session *session) addEvent(event sessionEvent) {
	*session.events = append(*session.events, event)
	for _, key := range selectKeys(hotKeys, event.spans...) {
		session.timestamps[key] = max(session.timestamps[key], event.timestamp)
	}
}

func (session *session) runWrite(write *writeRecord) {
	spans := slices.Clone(write.rangeDeletes)
	for _, key := range slices.Concat(write.puts, write.deletes) {
		spans = append(spans, makeKeySpan(key))
	}
	switch session.runToEnd(write); write.outcome {
	case outcomeAcknowledged:
		session.addEvent(sessionEvent{spans: spans, timestamp: write.commit})
	case outcomePreconditionFailed:
		session.addEvent(sessionEvent{spans: []span{makeKeySpan(write.precondition.key)}, timestamp: write.actualTimestamp})
	default:
	}
}

// readSpan makes a session read, on directNode's own replica unless that is nil.
func (session *session) readSpan(bounds span, directNode *node) {
	options := &pb.SessionRead{ClusterId: session.id.Load()}
	for _, key := range selectKeys(hotKeys, bounds) {
		options.MinTimestamp = max(options.MinTimestamp, session.timestamps[key])
	}
	read, err := session.runRead(readRecord{span: bounds, isReverse: rand.IntN(2) == 0, session: options, directNode: directNode}, 10+rand.IntN(60))
	if err == nil {
		session.addEvent(sessionEvent{spans: []span{bounds}, timestamp: read.pageTimestamps[0], isSessionRead: true})
	}
}

// runStep learns of a change of one key in one of five ways, and at once reads it from random replicas.
func (session *session) runStep() {
	tenant, index := rand.IntN(tenantCount), rand.IntN(keysPerTenant)
	key := makeKey(tenant, index)
	switch choice := rand.IntN(10); {
	case choice < 4:
		session.runWrite(session.drawWrite(tenant, index))
	case choice < 5:
		session.runWrite(&writeRecord{rangeDeletes: []span{drawSpan(tenant, index)}, hasDefaultCutoff: true})
	case choice < 6:
		session.runWrite(&writeRecord{puts: []string{key}, precondition: &precondition{key: key}})
	case choice < 8:
		if read, err := session.runRead(readRecord{span: drawSpan(tenant, index)}, keysPerTenant); err == nil {
			session.addEvent(sessionEvent{spans: []span{read.span}, timestamp: read.pageTimestamps[0]})
		}
	}
	for range 3 {
		session.readSpan([]span{makeKeySpan(key), drawSpan(tenant, index)}[rand.IntN(2)], []*node{nil, session.pickNode(), session.pickNode()}[rand.IntN(3)])
	}
}

// auditForeignSession sends the token of another cluster.
func (run *auditRun) auditForeignSession() {
	get := &pb.GetRequest{Key: []byte(makeKey(0, 0)), Session: &pb.SessionRead{ClusterId: run.id.Load() + 1, MinTimestamp: uint64(time.Now().UnixNano())}}
	_, _, err := sendRequest(run.pickNode(), &pb.Request{Get: get}, callTimeout)
	run.checkPromise(promiseSessions, getFailure(err).GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the token of another cluster returned %v", err)
}

// checkSession requires that a session read has each change that an earlier answer had. It never sees a token.
func (checker checker) checkSession(events []sessionEvent) {
	received := map[string]uint64{}
	for _, event := range events {
		var required uint64
		for _, key := range checker.listKeys(event.spans...) {
			required = max(required, received[key])
			received[key] = max(received[key], checker.histories[key].changes.findBelow(event.timestamp+1))
		}
		if event.isSessionRead {
			checker.checkPromise(promiseSessions, event.timestamp >= required,
				"session read of %q has timestamp %d, expected at least %d, a change that its session had received", event.spans, event.timestamp, required)
		}
	}
}
