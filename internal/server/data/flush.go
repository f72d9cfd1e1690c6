package data

import (
	"slices"
	"sync"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osenv"
)

// connectionQueue holds the connections whose responses nothing is sending yet. It is safe for concurrent use.
type connectionQueue struct {
	mutex       sync.Mutex
	connections []*framedConnection
	firstIndex  int
}

func (queue *connectionQueue) addConnection(connection *framedConnection) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.connections = append(queue.connections, connection)
}

// takeConnection returns nil if the queue is empty.
func (queue *connectionQueue) takeConnection() (connection *framedConnection, remainingCount int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.connections) == 0 {
		return nil, 0
	}
	connection = queue.connections[queue.firstIndex]
	if queue.firstIndex++; 2*queue.firstIndex >= len(queue.connections) {
		queue.connections, queue.firstIndex = slices.Delete(queue.connections, 0, queue.firstIndex), 0
	}
	return connection, len(queue.connections) - queue.firstIndex
}

// flushConnections leaves the connections that are added meanwhile to whoever adds them.
func (queue *connectionQueue) flushConnections() {
	connection, remainingCount := queue.takeConnection()
	for ; connection != nil; remainingCount-- {
		if connection.flushResponses(); remainingCount == 0 {
			return
		}
		connection, _ = queue.takeConnection()
	}
}

// flushingExecutor sends the responses of each read task at its end, with one socket write per connection.
type flushingExecutor struct {
	env.Executor
	unflushed *connectionQueue
	loop      *osenv.Loop
}

func (executor flushingExecutor) Submit(class env.TaskClass, task func()) {
	if executor.loop.RequestYield(); class != env.TaskRead {
		executor.Executor.Submit(class, task)
		return
	}
	executor.Executor.Submit(class, func() {
		task()
		executor.unflushed.flushConnections()
	})
}
