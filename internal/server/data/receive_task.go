package data

import (
	"sync"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// A connection's weight estimates the time of its next receipt in small requests, from its previous one.
	systemCallWeight, receivedBytesPerWeight = 1, 2 << 10
	// A round below minDelegatedWeight takes a busy loop less time than a task would add to its requests. A task ends at maxTaskWeight.
	minDelegatedWeight, maxTaskWeight = 128, 256
)

// receiver is the state of a goroutine that reads framed connections: the loop, or a receiveTask.
type receiver struct {
	receiveBuffer, plaintextBuffer []byte
	// A task leaves large messages and requests to the loop, and collects its calls instead of starting them.
	isTask bool
	calls  []*streamCall
}

func newReceiver(isTask bool) receiver {
	return receiver{receiveBuffer: make([]byte, guard.MinUnmeteredBytes), isTask: isTask}
}

// receiveTask reads, decrypts, decodes and admits the requests of some connections for a busy loop. It owns their input
// until the loop has started its calls, so each connection's requests start in order. See journal/threads-follow-load.md.
type receiveTask struct {
	receiver
	connections []*framedConnection
	weight      int
}

var unusedReceiveTasks = sync.Pool{New: func() any { return &receiveTask{receiver: newReceiver(true)} }}

// delegateReceiving runs on the loop.
func (server *Server) delegateReceiving(connections []*framedConnection) {
	var task *receiveTask
	for _, connection := range connections {
		if connection.isInTask || connection.isDelegated || connection.large != nil {
			connection.resumeReceiving()
			continue
		}
		if task == nil {
			task = unusedReceiveTasks.Get().(*receiveTask)
		}
		connection.isInTask, task.connections = true, append(task.connections, connection)
		if task.weight += connection.weight; task.weight >= maxTaskWeight {
			server.submitReceiveTask(task)
			task = nil
		}
	}
	if task != nil {
		server.submitReceiveTask(task)
	}
}

// HasReceiveTask reports whether a task is about to post requests. Only the loop may call it.
func (server *Server) HasReceiveTask() bool { return server.stages.receiveTaskCount > 0 }

func (server *Server) submitReceiveTask(task *receiveTask) {
	server.stages.receiveTaskCount++
	server.unflushed.executor.Submit(env.TaskClient, func() {
		startTime := server.Loop.GetMonotonicTime()
		visitConnections(task.connections, func(connection *framedConnection) { connection.receiveRequests(&task.receiver) })
		server.Loop.Post(func() {
			server.stages.receiveTaskCount--
			server.startCalls(task.calls, startTime)
			for _, connection := range task.connections {
				connection.isInTask = false
				connection.finishReceiving()
			}
			task.connections, task.calls, task.weight = clearSlice(task.connections), clearSlice(task.calls), 0
			unusedReceiveTasks.Put(task)
		})
	})
}
