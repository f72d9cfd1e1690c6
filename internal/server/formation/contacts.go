package formation

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/portmux"
	"github.com/wilvane/tidemark/internal/transport"
)

// If every node in --join has lost its disk, only the other members know the cluster. They contact those
// addresses, so that the emptied nodes join again and refuse "tidemark init" (journal/formation.md).
const (
	announcementInterval = 500 * time.Millisecond
	announcementTimeout  = time.Second
	maxContactCount      = 16
)

// contactList holds the addresses of cluster members that called a node without a cluster. It is safe for concurrent use.
type contactList struct {
	mutex     sync.Mutex
	addresses []string
}

func (list *contactList) addAddress(address string) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if !slices.Contains(list.addresses, address) {
		list.addresses = append(list.addresses[max(0, len(list.addresses)+1-maxContactCount):], address)
	}
}

func (list *contactList) removeAddress(address string) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.addresses = slices.DeleteFunc(list.addresses, func(listed string) bool { return listed == address })
}

func (list *contactList) listAddresses() []string {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return slices.Clone(list.addresses)
}

// RecordContacts returns the peer connections that arrive once the node has a cluster. It records
// the callers of earlier ones.
func (server *Server) RecordContacts(peers net.Listener) net.Listener {
	connections := make(chan net.Conn)
	result := portmux.NewChannelListener(peers.Addr(), connections)
	route := func(connection net.Conn) {
		if server.identity.Load().ClusterID != 0 {
			select {
			case connections <- connection:
				return
			case <-result.Closed:
			case <-time.After(portmux.HandshakeTimeout):
			}
		} else if address, err := transport.ReadCallerAddress(connection, server.Credentials.NewPeerConfig()); err == nil {
			server.contacts.addAddress(address)
		}
		_ = connection.Close()
	}
	go func() {
		for connection, err := peers.Accept(); err == nil; connection, err = peers.Accept() {
			go route(connection)
		}
	}()
	return result
}

// describeFoundingRefusal returns why the node may not become a founder, or "".
func (server *Server) describeFoundingRefusal() string {
	if addresses := server.contacts.listAddresses(); len(addresses) > 0 {
		return fmt.Sprintf("the cluster of %s expects a member at this address; add that node to --join, "+
			"or stop that cluster and restart this node to create a new one", addresses[0])
	}
	return ""
}

// probeContacts returns the contacts that belong to a cluster and have this node's --join.
func (server *Server) probeContacts(ctx context.Context) (members []probeResult) {
	for _, result := range server.probeAddresses(ctx, server.contacts.listAddresses(), &pb.ProbeRequest{}) {
		switch {
		case result.err != nil:
		case result.response.ClusterId == 0:
			server.contacts.removeAddress(result.address)
		case slices.Equal(result.response.JoinAddresses, server.options.JoinAddresses):
			members = append(members, result)
		}
	}
	return members
}

// AnnounceCluster contacts the --join addresses while this node leads the directory, because no peer
// dials a founder whose replicas were rebuilt elsewhere. It returns if this node is at one of them.
func (server *Server) AnnounceCluster(ctx context.Context) {
	isOwn := func(result probeResult) bool { return result.response.GetToken() == server.identity.Load().Token }
	for ticks := time.Tick(announcementInterval); ctx.Err() == nil; <-ticks {
		if isLeader, _ := backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.IsLeader); !isLeader {
			continue
		}
		round, cancel := context.WithTimeout(ctx, announcementTimeout)
		results := server.probeAddresses(round, server.options.JoinAddresses, &pb.ProbeRequest{})
		if cancel(); slices.ContainsFunc(results, isOwn) {
			return
		}
	}
}
