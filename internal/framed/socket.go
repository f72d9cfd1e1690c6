package framed

import (
	"net"
	"sync"

	"github.com/wilvane/tidemark/internal/bufferpool"
)

// corkBytes is the most that a Socket collects for one system call.
const corkBytes = 256 << 10

// Socket lies below TLS, which would otherwise make one system call for each record of a message.
type Socket struct {
	net.Conn
	mutex sync.Mutex
	// corked collects the writes while it is not nil.
	corked *[]byte
}

// Write implements net.Conn.
func (socket *Socket) Write(data []byte) (int, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.corked == nil {
		return socket.Conn.Write(data)
	}
	if len(*socket.corked)+len(data) > corkBytes {
		if err := socket.flushRecords(); err != nil {
			return 0, err
		}
	}
	*socket.corked = append(*socket.corked, data...)
	return len(data), nil
}

func (socket *Socket) flushRecords() error {
	_, err := socket.Conn.Write(*socket.corked)
	*socket.corked = (*socket.corked)[:0]
	return err
}

func (socket *Socket) cork() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.corked = bufferpool.Shared.Get(corkBytes)
	*socket.corked = (*socket.corked)[:0]
}

func (socket *Socket) uncork() error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	err := socket.flushRecords()
	bufferpool.Shared.Put(socket.corked)
	socket.corked = nil
	return err
}
