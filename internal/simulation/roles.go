package simulation

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// user is a client with a role of its own, which is granted once and then revoked under load.
type user struct {
	name   string
	values map[checker.ValueHash]bool
	// usesSession adds the permission session-read, whose revocation needs every node.
	usesSession bool
	// isRevoked is set once the revocation has succeeded, and lastTimestamp is that of a later scan, or zero.
	isRevoked     bool
	lastTimestamp uint64
}

func (cluster *cluster) startUsers() {
	if cluster.random.IntN(3) == 0 {
		cluster.addUser()
	}
}

// callGate runs operation on a random node. done gets false if it fails or has no answer in time.
func (cluster *cluster) callGate(operation func(gate *access.Gate, done func(*pb.Error)), done func(hasSucceeded bool)) {
	isDone := false
	finish := func(hasSucceeded bool) {
		if !isDone {
			isDone = true
			done(hasSucceeded)
		}
	}
	cluster.world.Schedule(3*time.Second, func() { finish(false) })
	if running := cluster.listRunning(); len(running) > 0 {
		gateway := drawElement(cluster.random, running...).node
		gateway.Loop.Post(func() {
			operation(gateway.Access, func(failure *pb.Error) { cluster.world.Schedule(time.Microsecond, func() { finish(failure == nil) }) })
		})
	}
}

func (cluster *cluster) addUser() {
	if !cluster.isFaultPhase() {
		return
	}
	added := &user{name: fmt.Sprint("user-", len(cluster.users)), values: map[checker.ValueHash]bool{}}
	added.usesSession = cluster.random.IntN(2) == 0
	cluster.users = append(cluster.users, added)
	cluster.callGate(added.grantRole, func(hasSucceeded bool) {
		if !hasSucceeded { // The grant may still apply at any time, so the user is not used.
			cluster.addUser()
			return
		}
		client := cluster.newClient(cluster.random.IntN(2) == 0, drawDuration(cluster.random, 100*time.Millisecond, 2*time.Second))
		client.user = added
		client.startSession()
		cluster.scheduleUserCalls(client, 10)
		cluster.world.Schedule(drawDuration(cluster.random, 10*time.Millisecond, 300*time.Millisecond), func() { cluster.revokeUser(added) })
	})
}

func (user *user) grantRole(gate *access.Gate, done func(*pb.Error)) {
	spans := []*pb.Span{pb.NewSpan(keyspan.Span{Start: makeKey(0)})}
	role := &pb.Role{
		Name: user.name, Users: []string{user.name},
		ReadSpans: spans, WriteSpans: spans, RangeDeleteSpans: spans, SealSpans: spans, HoldSpans: spans,
	}
	if user.usesSession {
		role.SessionReadSpans = spans
	}
	change := &pb.ChangeRoleRequest{Action: pb.ChangeRoleRequest_ACTION_ADD, Role: role}
	gate.StoreChange("", change, func(_ *pb.RoleList, failure *pb.Error) { done(failure) })
}

func (user *user) revokeRole(gate *access.Gate, done func(*pb.Error)) {
	role := &pb.Role{Name: user.name, Users: []string{user.name}}
	change := &pb.ChangeRoleRequest{Action: pb.ChangeRoleRequest_ACTION_REMOVE, Role: role}
	gate.StoreChange("", change, func(_ *pb.RoleList, failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			gate.WaitForRoles(done)
		}
	})
}

// scheduleUserCalls makes calls until lateCallCount of them have followed the revocation.
func (cluster *cluster) scheduleUserCalls(client *client, lateCallCount int) {
	if !cluster.isFaultPhase() || lateCallCount == 0 {
		return
	}
	interval := 20 * time.Millisecond
	if client.user.isRevoked { // Later calls meet nodes that have restarted.
		interval, lateCallCount = 20*interval, lateCallCount-1
	}
	cluster.world.Schedule(drawInterval(cluster.random, interval), func() { cluster.scheduleUserCalls(client, lateCallCount) })
	switch {
	case cluster.history.activeCount >= maxActiveCount:
	case client.user.usesSession && cluster.random.IntN(2) == 0:
		client.runSessionRead(nil)
	case cluster.random.IntN(4) == 0:
		client.runRead(cluster.drawRead(), func(*pb.Error) {})
	default:
		client.runWrite(cluster.drawWrite(), cutoffFromClient, func(*pb.Error) {})
	}
}

func (cluster *cluster) revokeUser(revoked *user) {
	if !cluster.isFaultPhase() {
		return
	}
	cluster.callGate(revoked.revokeRole, func(hasSucceeded bool) {
		if !hasSucceeded {
			cluster.counts["revocations that were not confirmed"]++
			cluster.revokeUser(revoked)
			return
		}
		cluster.recordRevocation(revoked)
		cluster.addUser()
	})
}

func (cluster *cluster) recordRevocation(revoked *user) {
	cluster.printEvent("ACTION %s is revoked", revoked.name)
	cluster.counts["revocations that succeeded"]++
	cluster.counts["revocations of session reads that succeeded"] += countIf(revoked.usesSession)
	revoked.isRevoked = true
	administrator := cluster.newClient(false, time.Second)
	administrator.startCall(newFullScan(0), cluster.getTime()+administrator.timeout, func(response *pb.Response) {
		revoked.lastTimestamp = response.Scan.GetReadTimestamp()
	})
}

// attachUser makes request an attempt of the client's user, if it has one, and adds a check to done.
func (client *client) attachUser(request *pb.Request, done func(*pb.Response)) func(*pb.Response) {
	user := client.user
	if user == nil {
		return done
	}
	request.Principal = user.name
	for _, mutation := range request.Write.GetMutations() {
		user.values[checker.HashValue(mutation.Value)] = true
	}
	wasRevoked := user.isRevoked
	return func(response *pb.Response) {
		// A node answers a probe without asking another, and the answer has no row or timestamp.
		if wasRevoked && response.Error == nil && request.GetRoute == nil {
			client.cluster.reportFailure("%s sent %v after its revocation, and was served", user.name, request)
		}
		done(response)
	}
}

// checkRevokedUsers fails if a read has returned a row that a user committed after its revocation.
func (cluster *cluster) checkRevokedUsers() {
	for _, user := range cluster.users {
		for _, read := range cluster.history.reads {
			for _, row := range read.Rows {
				if user.lastTimestamp != 0 && row.Timestamp > user.lastTimestamp && user.values[row.Value] {
					cluster.reportFailure("%s committed key %q at %d, but was revoked before %d", user.name, row.Key, row.Timestamp, user.lastTimestamp)
				}
			}
		}
	}
}

func (cluster *cluster) serveThroughGate(target *machine, request *pb.Request, respond func(*pb.Response)) {
	target.node.Access.ServeClient(request, respond, func(request *pb.Request, respond func(*pb.Response)) {
		cluster.serveRequest(target, request, respond)
	})
}
