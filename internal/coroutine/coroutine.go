// Package coroutine runs sequential code on a node's loop.
package coroutine

import (
	"iter"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
)

// Group owns coroutines. It belongs to its loop.
type Group struct {
	loop    env.Loop
	running map[*Coroutine]struct{}
}

// Coroutine runs only while a callback of the loop waits for it, so it may use whatever belongs to the loop,
// is deterministic in the simulation, and must not block.
type Coroutine struct {
	loop   env.Loop
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// stopSignal is the panic that unwinds a coroutine when its group closes.
type stopSignal struct{}

// NewGroup returns an empty group.
func NewGroup(loop env.Loop) *Group { return &Group{loop: loop, running: map[*Coroutine]struct{}{}} }

// Start runs body until it first waits.
func (group *Group) Start(body func(*Coroutine)) {
	started := &Coroutine{loop: group.loop}
	started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(group.running, started)
			if cause := recover(); cause != nil && cause != (stopSignal{}) {
				panic(cause)
			}
		}()
		started.yield = yield
		body(started)
	})
	group.running[started] = struct{}{}
	started.resume()
}

// Close releases the coroutines. The loop must have stopped.
func (group *Group) Close() {
	for running := range group.running {
		running.stop()
	}
}

// AwaitResult suspends caller until the operation that start begins has called done, on any goroutine. The error is a *pb.Error.
func AwaitResult[Result any](caller *Coroutine, start func(done func(Result, *pb.Error))) (result Result, err error) {
	start(func(value Result, failure *pb.Error) {
		result = value
		if failure != nil {
			err = failure
		}
		caller.loop.Post(func() { caller.resume() })
	})
	if !caller.yield(struct{}{}) {
		panic(stopSignal{})
	}
	return result, err
}

// AwaitCall is AwaitResult for an operation without a result.
func (caller *Coroutine) AwaitCall(start func(done func(*pb.Error))) error {
	_, err := AwaitResult(caller, func(done func(struct{}, *pb.Error)) { start(func(failure *pb.Error) { done(struct{}{}, failure) }) })
	return err
}

// Sleep suspends the caller for duration.
func (caller *Coroutine) Sleep(duration time.Duration) {
	_ = caller.AwaitCall(func(done func(*pb.Error)) { caller.loop.Schedule(duration, func() { done(nil) }) })
}

// Condition lets coroutines of one loop wait for a change. The zero value is ready for use.
type Condition struct{ waiters []func(*pb.Error) }

// Wait suspends caller until the next Broadcast.
func (condition *Condition) Wait(caller *Coroutine) {
	_ = caller.AwaitCall(func(done func(*pb.Error)) { condition.waiters = append(condition.waiters, done) })
}

// Broadcast resumes the waiting coroutines in a later callback of the loop.
func (condition *Condition) Broadcast() {
	for _, resume := range condition.waiters {
		resume(nil)
	}
	condition.waiters = nil
}
