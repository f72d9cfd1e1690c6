package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func TestNodesSpeakTheirHighestCommonVersion(t *testing.T) {
	older := startNode(t, 1, func(options *TCPOptions) { options.versions = VersionRange{10, 12} })
	newer := startNode(t, 2, func(options *TCPOptions) { options.versions = VersionRange{11, 13} })
	older.sendTo(newer, 0, []byte("a"))
	newer.waitForMessages(1)
	newer.sendTo(older, 0, []byte("b"))
	older.waitForMessages(1)
	for node, peer := range map[*testNode]*testNode{older: newer, newer: older} {
		var actual uint32
		node.runOnLoop(func() { actual = node.getPeer(peer.options.NodeID).active.protocolVersion })
		require.EqualValues(t, 12, actual)
	}
}

func TestDisjointVersionRangesAreRefused(t *testing.T) {
	_, err := VersionRange{10, 11}.NegotiateVersion(VersionRange{12, 13})
	require.ErrorContains(t, err, "protocol versions 13 and 11 cannot run together")
	_, err = VersionRange{12, 13}.NegotiateVersion(VersionRange{10, 11})
	require.ErrorContains(t, err, "protocol versions 11 and 13 cannot run together")
}

func TestOnlyAPeerOfAnEarlierReleaseIsChecked(t *testing.T) {
	node := startNode(t, 1, func(options *TCPOptions) {
		options.CheckEarlierRelease = func(peer identity.NodeID) error {
			if peer == 2 {
				return nil
			}
			return fmt.Errorf("node %d is too old", peer)
		}
	})
	useEarlierRelease := func(options *TCPOptions) { options.versions = VersionRange{MinProtocolVersion, MinProtocolVersion} }
	startNode(t, 3, useEarlierRelease).sendTo(node, 0, []byte("refused"))
	node.waitUntil("the refusal", func() bool { return node.log.containsText("node 3 is too old") })
	startNode(t, 2, useEarlierRelease).sendTo(node, 0, []byte("permitted"))
	startNode(t, 4, nil).sendTo(node, 0, []byte("current"))
	node.waitForMessages(2)
	node.runOnLoop(func() { require.Nil(t, node.getPeer(3).active) })
}
