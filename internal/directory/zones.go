package directory

import (
	"net"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/zone"
)

// leaderZonesSetting holds a pb.LeaderZones.
const leaderZonesSetting = "leader_zones"

// getZone returns the path of node, or "" if it is unknown.
func (directory *Directory) getZone(node identity.NodeID) string {
	if node == directory.options.NodeID { // Its record may have the path of the previous start.
		return directory.options.Zone
	}
	return directory.catalog.GetNode(node).GetZone()
}

// GetMachine returns a name that only the nodes with the machine label of node share, or "" if it has none.
func (directory *Directory) GetMachine(node identity.NodeID) string {
	return zone.GetMachine(directory.getZone(node))
}

// GetMachineBootHint returns the boot ID of the node's machine, or zero if it has a machine label or belongs to a local cluster.
// Any goroutine may call it.
func (directory *Directory) GetMachineBootHint() uint64 {
	host, _, _ := net.SplitHostPort(directory.options.Address)
	if zone.GetMachine(directory.options.Zone) != "" || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return 0
	}
	return directory.options.Loop.GetMachineBoot().ID
}

// LeaderZones is the setting that names the zones whose nodes should lead. See journal/failure-domains.md.
type LeaderZones struct {
	directory *Directory
	zones     []string
}

func (setting *LeaderZones) observeSetting(value []byte) {
	var decoded pb.LeaderZones
	if err := decoded.UnmarshalVT(value); err != nil {
		setting.directory.options.Logger.Error("the stored leader zones are damaged", "error", err)
	}
	setting.zones = decoded.Zones
}

func (setting *LeaderZones) containsNode(node identity.NodeID) bool {
	return slices.ContainsFunc(setting.zones, func(outer string) bool { return zone.Contains(outer, setting.directory.getZone(node)) })
}

// shouldYield reports whether this node is outside the zones, and a peer inside them can take leaderships.
// Without such a peer, the other nodes balance their leaderships as usual.
func (setting *LeaderZones) shouldYield() bool {
	options := &setting.directory.options
	return len(setting.zones) > 0 && !setting.containsNode(options.NodeID) &&
		slices.ContainsFunc(options.Liveness.ListPeers(), func(peer identity.NodeID) bool {
			load := options.Liveness.GetLoad(peer)
			return setting.containsNode(peer) && options.Liveness.ShouldLead(peer) && load.Capacity > 0 && !load.IsCatchingUp
		})
}

// GetZones returns the current zones or, while the directory is unavailable, the node's copy, marked as unconfirmed.
func (setting *LeaderZones) GetZones(done func(*pb.LeaderZones, *pb.Error)) {
	setting.directory.SyncSetting(leaderZonesSetting, func(failure *pb.Error) {
		done(&pb.LeaderZones{Zones: setting.zones, IsUnconfirmed: failure != nil}, nil)
	})
}

// SetZones replaces the zones on behalf of user.
func (setting *LeaderZones) SetZones(user string, request *pb.SetLeaderZonesRequest, done func(*pb.LeaderZones, *pb.Error)) {
	directory, stored := setting.directory, &pb.LeaderZones{Zones: slices.Compact(slices.Sorted(slices.Values(request.Zones)))}
	update := func([]byte) ([]byte, *pb.Error) {
		if !version.LeaderZones.IsEnabled(directory.GetClusterVersion()) {
			return nil, pb.NewInvalidError("the cluster version is %d, and leader zones need %d; run 'tidemark upgrade finalize'",
				directory.GetClusterVersion(), version.LeaderZones)
		}
		for _, outer := range stored.Zones {
			if outer == "" || !slices.ContainsFunc(directory.ListNodes(), func(node *directorypb.NodeRecord) bool {
				return catalog.IsActive(node) && zone.Contains(outer, node.Zone)
			}) {
				return nil, pb.NewInvalidError("no active node is in the zone %q; see 'tidemark node list'", outer)
			}
		}
		encoded, _ := stored.MarshalVT() // Encoding into an exactly sized buffer cannot fail.
		return encoded, nil
	}
	directory.ChangeSetting(leaderZonesSetting, user, &Change{Fence: request.Fence, Object: "the leader zones"}, update, func(failure *pb.Error) {
		done(stored, failure)
	})
}
