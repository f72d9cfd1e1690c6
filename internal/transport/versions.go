package transport

import "fmt"

// The peer protocol versions that this build speaks. A release keeps the highest one of its predecessor, so that the two can
// run together. The version governs the encoding of one connection. A queued message may be sent on a later connection, to an
// older release, so the contents of messages follow the cluster version instead.
const (
	MinProtocolVersion = 7
	ProtocolVersion    = 8
)

// VersionRange is an inclusive range of peer protocol versions.
type VersionRange struct{ Min, Max uint32 }

// GetSupportedVersions returns the range of this build.
func GetSupportedVersions() VersionRange { return VersionRange{MinProtocolVersion, ProtocolVersion} }

// NegotiateVersion returns the highest version in both ranges, so both nodes get the same result.
func (own VersionRange) NegotiateVersion(peer VersionRange) (uint32, error) {
	highest := min(own.Max, peer.Max)
	if highest < max(own.Min, peer.Min) {
		return 0, fmt.Errorf("nodes with the protocol versions %d and %d cannot run together: "+
			"stop all nodes, then start all with the newer release", max(peer.Max, 1), own.Max)
	}
	return highest, nil
}
