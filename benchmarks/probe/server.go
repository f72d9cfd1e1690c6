package probe

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const blockBytes = 4096

// Serve answers probes as the server at index in addresses, and syncs to a file at path. It returns nil once ctx has ended.
func Serve(ctx context.Context, listener net.Listener, addresses []string, index int, path string) error {
	defer listener.Close()
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC|directFlag, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	// Direct I/O needs aligned memory.
	block, err := syscall.Mmap(-1, 0, blockBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Munmap(block) }()
	group, ctx := errgroup.WithContext(ctx)
	voters := getVoters(newPeers(ctx, addresses), index)
	server := &server{group: group, followers: voters[1:], syncBlock: func() error {
		_, err := file.WriteAt(block, 0)
		return err
	}}
	context.AfterFunc(ctx, func() { listener.Close() })
	group.Go(func() error { return server.acceptConnections(ctx, listener) })
	return group.Wait()
}

type server struct {
	group     *errgroup.Group
	followers []*peer
	syncBlock func() error
}

func (server *server) acceptConnections(ctx context.Context, listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		server.group.Go(func() error {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			for {
				request := make([]byte, messageBytes)
				if _, err := io.ReadFull(connection, request); err != nil {
					return nil // The client has left.
				}
				server.group.Go(func() error { return server.serveRequest(connection, request) })
			}
		})
	}
}

// serveRequest sends no reply unless enough followers answer. It returns an error of the disk.
func (server *server) serveRequest(connection net.Conn, request []byte) (err error) {
	kind, followers, replyCount, hasQuorum := requestKind(request[kindOffset]), server.followers, (len(server.followers)+1)/2, true
	if kind != kindFastestCommit {
		followers = followers[:replyCount]
	}
	switch kind {
	case kindEcho:
	case kindSync:
		err = server.syncBlock()
	case kindConfirmedPage:
		hasQuorum = callPeers(followers, kindEcho)(replyCount)
	case kindFixedCommit, kindFastestCommit:
		waitForReplies := callPeers(followers, kindSync)
		err = server.syncBlock()
		hasQuorum = waitForReplies(replyCount)
	}
	if err == nil && hasQuorum {
		_, _ = connection.Write(append(request, make([]byte, kind.getReplyBytes()-messageBytes)...)) // The client notices a failure.
	}
	return err
}
