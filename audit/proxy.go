package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"
)

// A peer connection begins with peerMagicByte, and has the dialer's node ID at peerIDOffset
// (docs/internals/formats/peer-protocol.md).
const (
	peerMagicByte = 0xf7
	peerIDOffset  = 19
)

// runProxy serves the node's advertised address, so that the auditor can partition the peers while
// clients still reach every node.
func (cluster *cluster) runProxy(listener net.Listener, target *node) {
	for {
		incoming, err := listener.Accept()
		requireNoError(err)
		go cluster.forwardConnection(incoming, target)
	}
}

func (cluster *cluster) forwardConnection(incoming net.Conn, target *node) {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", target.address)
	if err != nil {
		return
	}
	defer outgoing.Close()
	reader, isPartitioned := bufio.NewReader(incoming), func() bool { return false }
	// A client may wait for the node after fewer bytes than a peer's hello has.
	if first, err := reader.Peek(1); err == nil && first[0] == peerMagicByte {
		hello, err := reader.Peek(peerIDOffset + 4)
		if err != nil {
			return
		}
		dialerID := binary.LittleEndian.Uint32(hello[peerIDOffset:])
		isPartitioned = func() bool { return cluster.isLinkDown(dialerID, target.id.Load()) }
	}
	go func() {
		defer incoming.Close()
		_, _ = io.Copy(stallingWriter{incoming, isPartitioned}, outgoing) // Either side may close.
	}()
	_, _ = io.Copy(stallingWriter{outgoing, isPartitioned}, reader)
}

func (cluster *cluster) isLinkDown(fromID, toID uint32) bool {
	isolated, cut := cluster.isolatedIDs.Load(), cluster.cutLink.Load()
	return isolated != nil && slices.Contains(*isolated, fromID) != slices.Contains(*isolated, toID) ||
		cut != nil && slices.Contains(*cut, fromID) && slices.Contains(*cut, toID)
}

// stallingWriter holds its bytes for as long as the partition lasts, as TCP does.
type stallingWriter struct {
	writer        io.Writer
	isPartitioned func() bool
}

func (stalling stallingWriter) Write(data []byte) (int, error) {
	for stalling.isPartitioned() {
		time.Sleep(10 * time.Millisecond)
	}
	return stalling.writer.Write(data)
}
