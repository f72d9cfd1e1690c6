// Package probe sends the message patterns of replicated reads and writes without any of Tidemark's code.
// Their latencies are the limit that a network and its disks allow.
package probe

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// A message begins with a request ID of 8 bytes and a requestKind.
	messageBytes, kindOffset = 400, 8
	// pageBytes is the size of 50 rows of the messaging profile.
	pageBytes = 9000
	// Timeout ends the wait for replies.
	Timeout = 2 * time.Second
)

type requestKind byte

const (
	kindEcho requestKind = iota
	// kindSync replies after a synced write.
	kindSync
	// kindConfirmedPage replies with a page after the first two followers have echoed.
	kindConfirmedPage
	// kindFixedCommit replies after its own sync and those of the first two followers.
	kindFixedCommit
	// kindFastestCommit replies after its own sync and those of any two followers.
	kindFastestCommit
)

func (kind requestKind) getReplyBytes() int {
	if kind == kindConfirmedPage {
		return pageBytes
	}
	return messageBytes
}

// peer multiplexes requests to one server over one connection, which ends with ctx.
type peer struct {
	ctx     context.Context
	address string

	mutex      sync.Mutex
	connection net.Conn
	nextID     uint64
	replies    map[uint64]chan<- struct{}
}

func newPeers(ctx context.Context, addresses []string) (peers []*peer) {
	for _, address := range addresses {
		peers = append(peers, &peer{ctx: ctx, address: address})
	}
	return peers
}

// getVoters returns the server at leaderIndex and its followers, which are the next four.
func getVoters(peers []*peer, leaderIndex int) (voters []*peer) {
	for offset := range min(5, len(peers)) {
		voters = append(voters, peers[(leaderIndex+offset)%len(peers)])
	}
	return voters
}

// sendRequest signals reply, which needs spare capacity, when the answer arrives. A lost request is never signalled.
func (peer *peer) sendRequest(kind requestKind, reply chan<- struct{}) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.connection == nil {
		connection, err := (&net.Dialer{Timeout: Timeout}).DialContext(peer.ctx, "tcp", peer.address)
		if err != nil {
			return
		}
		peer.connection, peer.replies = connection, map[uint64]chan<- struct{}{}
		go peer.readReplies(connection)
	}
	peer.nextID++
	peer.replies[peer.nextID] = reply
	request := make([]byte, messageBytes)
	binary.BigEndian.PutUint64(request, peer.nextID)
	request[kindOffset] = byte(kind)
	_, _ = peer.connection.Write(request) // readReplies notices a failure.
}

func (peer *peer) readReplies(connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(peer.ctx, func() { connection.Close() })()
	for buffer := make([]byte, pageBytes); ; {
		_, err := io.ReadFull(connection, buffer[:messageBytes])
		if err == nil {
			_, err = io.ReadFull(connection, buffer[messageBytes:requestKind(buffer[kindOffset]).getReplyBytes()])
		}
		peer.mutex.Lock()
		id := binary.BigEndian.Uint64(buffer)
		if err != nil || peer.replies[id] == nil {
			peer.connection = nil
			peer.mutex.Unlock()
			return
		}
		peer.replies[id] <- struct{}{}
		delete(peer.replies, id)
		peer.mutex.Unlock()
	}
}

// callPeers sends a request to each peer at once. The returned function reports whether replyCount answers arrive within Timeout.
func callPeers(peers []*peer, kind requestKind) (waitForReplies func(replyCount int) bool) {
	replies := make(chan struct{}, len(peers))
	for _, target := range peers {
		go target.sendRequest(kind, replies)
	}
	return func(replyCount int) bool {
		timeout := time.After(Timeout)
		for range replyCount {
			select {
			case <-replies:
			case <-timeout:
				return false
			}
		}
		return true
	}
}
