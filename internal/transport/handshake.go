package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// magic begins every peer connection, before TLS. No HTTP request or TLS record begins with
	// its first byte.
	magic = "\xf7TIDEMK"

	// tlsRecordPrefix is the start of a TLS handshake, read as hello.MinVersion.
	tlsRecordPrefix = 0x0316

	handshakeTimeout = 5 * time.Second
)

var errUnexpectedTLS = errors.New("peer began a TLS handshake: both nodes must use TLS, or neither")

// hello is the fixed part of each side's first message. The advertised address follows it.
type hello struct {
	MinVersion, MaxVersion uint16
	ClusterID              identity.ClusterID
	NodeID                 identity.NodeID
	BootID                 identity.BootID
	AddressBytes           uint16
}

// handshake is a connection whose peer has been identified.
type handshake struct {
	socket  *osenv.Socket
	stream  io.ReadWriter // The socket, or TLS on top of it.
	peer    hello
	address string
	// protocolVersion is the highest that both nodes speak.
	protocolVersion uint32
	// dialer is the node that opened the connection.
	dialer identity.NodeID
	// startTime is a monotonic time at or after which the peer's process was alive.
	startTime time.Duration
}

// dialPeer connects to node and blocks until the handshake ends.
func (network *TCP) dialPeer(node identity.NodeID, address string) (*handshake, error) {
	connection, err := network.resolver.dialAddress(network.lifetime, address)
	if err != nil {
		return nil, err
	}
	return network.runHandshake(connection, func(result *handshake) error {
		result.dialer = network.options.NodeID
		if _, err := io.WriteString(connection, magic); err != nil {
			return err
		}
		if network.options.TLS != nil {
			config := network.options.TLS.Clone()
			if config.ServerName == "" {
				config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
			}
			result.stream = tls.Client(result.socket, config)
		}
		if err := network.exchangeHellos(result); err != nil {
			return err
		}
		if result.peer.NodeID != node {
			return fmt.Errorf("expected node %d, actual node %d", node, result.peer.NodeID)
		}
		_, err := result.stream.Write([]byte{1})
		return err
	})
}

// acceptPeer blocks until the handshake of an incoming connection ends.
func (network *TCP) acceptPeer(connection net.Conn) (*handshake, error) {
	return network.runHandshake(connection, func(result *handshake) error {
		if err := readMagic(connection); err != nil {
			return err
		}
		if network.options.TLS != nil {
			result.stream = tls.Server(result.socket, network.options.TLS)
		}
		if err := network.exchangeHellos(result); err != nil {
			return err
		}
		result.dialer = result.peer.NodeID
		// The confirmation shows that the dialer was alive after startTime, and wants this node.
		_, err := io.ReadFull(result.stream, make([]byte, 1))
		return err
	})
}

// runHandshake runs exchange under a timeout, and takes ownership of connection.
func (network *TCP) runHandshake(connection net.Conn, exchange func(*handshake) error) (*handshake, error) {
	lifetime, cancel := context.WithTimeout(network.lifetime, handshakeTimeout)
	defer cancel() // This also closes connection, whose descriptor Detach has duplicated by then.
	context.AfterFunc(lifetime, func() { _ = connection.Close() })

	result := &handshake{socket: &osenv.Socket{Conn: connection}, startTime: network.options.Loop.GetMonotonicTime()}
	result.stream = result.socket
	if err := exchange(result); err != nil {
		if lifetime.Err() != nil {
			err = lifetime.Err()
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	network.options.Logger.Debug("completed a handshake", "node", result.peer.NodeID, "protocol_version", result.protocolVersion)
	return result, result.socket.Detach()
}

// exchangeHellos sends before it checks, so that both sides can report a mismatch.
func (network *TCP) exchangeHellos(result *handshake) error {
	options := &network.options
	versions := cmp.Or(options.versions, GetSupportedVersions())
	own := hello{uint16(versions.Min), uint16(versions.Max), options.ClusterID, options.NodeID, options.BootID, uint16(len(options.Address))}
	encoded, err := binary.Append(nil, binary.LittleEndian, own)
	if err != nil {
		return err
	}
	if _, err = result.stream.Write(append(encoded, options.Address...)); err != nil {
		return err
	}
	peer := &result.peer
	if err := binary.Read(result.stream, binary.LittleEndian, peer); err != nil {
		return fmt.Errorf("read hello: %w (the peer may be starting or stopping; otherwise both nodes must use TLS, or neither)", err)
	}
	result.protocolVersion, err = versions.NegotiateVersion(VersionRange{uint32(peer.MinVersion), uint32(peer.MaxVersion)})
	switch {
	case peer.MinVersion == tlsRecordPrefix:
		return errUnexpectedTLS
	case err != nil:
		return err
	case peer.ClusterID != options.ClusterID:
		return fmt.Errorf("peer belongs to another cluster: expected %016x, actual %016x", options.ClusterID, peer.ClusterID)
	case peer.NodeID == 0 || peer.BootID == 0:
		return errors.New("peer has no node ID or boot ID")
	case peer.NodeID == options.NodeID:
		return fmt.Errorf("peer has this node's ID %d", peer.NodeID)
	}
	result.address, err = peer.readAddress(result.stream)
	return err
}

func (peer *hello) readAddress(stream io.Reader) (string, error) {
	address := make([]byte, peer.AddressBytes)
	_, err := io.ReadFull(stream, address)
	return string(address), err
}

func readMagic(connection net.Conn) error {
	prefix := make([]byte, len(magic))
	if _, err := io.ReadFull(connection, prefix); err != nil {
		return err
	}
	if string(prefix) != magic {
		return fmt.Errorf("expected prefix %q, actual %q", magic, prefix)
	}
	return nil
}

// ReadCallerAddress returns the address that the dialer of a peer connection advertises, for a node
// that has no cluster yet. It sends no hello. tlsConfig may be nil.
func ReadCallerAddress(connection net.Conn, tlsConfig *tls.Config) (string, error) {
	if err := errors.Join(connection.SetDeadline(time.Now().Add(handshakeTimeout)), readMagic(connection)); err != nil {
		return "", err
	}
	if tlsConfig != nil {
		connection = tls.Server(connection, tlsConfig)
	}
	var peer hello
	if err := binary.Read(connection, binary.LittleEndian, &peer); err != nil {
		return "", err
	}
	if peer.MinVersion == tlsRecordPrefix {
		return "", errUnexpectedTLS
	}
	return peer.readAddress(connection)
}
