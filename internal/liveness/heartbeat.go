package liveness

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// Restriction is a set of reasons why a node must not lead.
type Restriction uint8

// The restrictions.
const (
	RestrictionDiskStalled  Restriction = 1 << iota // A log sync or a table operation takes too long.
	RestrictionClockOffset                          // The clock is too far from the peers' median.
	RestrictionDraining                             // An operator is stopping or removing the node.
	RestrictionSlowLoop                             // The process is stopped or starved repeatedly.
	RestrictionSlowDisk                             // Log syncs take much longer than the peers'.
	RestrictionSlowNetwork                          // Round trips take much longer than the peers'.
	RestrictionNoRepository                         // The node cannot write to the backup repository, but a peer can.

	// RestrictionsDegraded are the symptoms of a node that is slower than its peers.
	RestrictionsDegraded = RestrictionDiskStalled | RestrictionSlowLoop | RestrictionSlowDisk | RestrictionSlowNetwork
)

// ListNames returns the names of the restrictions in the set.
func (restrictions Restriction) ListNames() (names []string) {
	for index, name := range [...]string{"disk stalled", "clock wrong", "draining", "slow process", "slow disk", "slow network", "no repository"} {
		if restrictions&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

const (
	// heartbeatBytes is the size of the fields before unreachedNodes, and leaderReportBytes of those after it, which release 0.13.0 lacks.
	heartbeatBytes, leaderReportBytes = 106, 16

	flagPeriodic, flagCatchingUp, flagStarved = 1, 2, 4
)

// heartbeat is the only message of the protocol. Later versions may append fields.
type heartbeat struct {
	// isPeriodic is false for a reply.
	isPeriodic   bool
	restrictions Restriction
	wallTime     hlc.Timestamp
	// sendTime is the sender's monotonic time.
	sendTime time.Duration
	// echoTime is the sendTime of the last heartbeat from the recipient, and holdDelay the time
	// since its arrival. holdDelay is negative if there was none.
	echoTime, holdDelay time.Duration
	// silence is holdDelay without the time for which the sender was paused.
	silence time.Duration
	// lossDelay is the sender's estimate for its packets to the recipient.
	lossDelay time.Duration
	report    healthReport
	// unreachedNodes are the sender's peers that are down, or have just come up.
	unreachedNodes []identity.NodeID
}

// listFields returns the fields that follow wallTime, in their encoded order.
func (message *heartbeat) listFields(slowFlag *float64) (times [4]*time.Duration, delays [10]*time.Duration, numbers [5]*float64) {
	report, current, recent := &message.report, &message.report.current, &message.report.recent
	times = [...]*time.Duration{&message.sendTime, &message.echoTime, &message.holdDelay, &message.silence}
	delays = [...]*time.Duration{
		&message.lossDelay, &report.stall,
		&current[0], &current[1], &current[2], &current[3], &recent[0], &recent[1], &recent[2], &recent[3],
	}
	load := &report.load
	return times, delays, [...]*float64{slowFlag, &report.usedCores, &load.LeaderCount, &load.RequestRate, &load.Capacity}
}

func (message heartbeat) appendEncoded(buffer []byte) []byte {
	var flags byte
	if message.isPeriodic {
		flags = flagPeriodic
	}
	report, slowFlag := message.report.load.LeaderReport, 0.0
	if report.IsCatchingUp {
		flags |= flagCatchingUp
	}
	if report.IsStarved {
		flags |= flagStarved
	}
	if message.report.isSlow {
		slowFlag = 1
	}
	buffer = append(buffer, flags, byte(message.restrictions))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(message.wallTime))
	times, delays, numbers := message.listFields(&slowFlag)
	for _, field := range times {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(*field))
	}
	for _, field := range delays {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(min(max(field.Microseconds(), 0), math.MaxUint32)))
	}
	for _, field := range numbers {
		buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(*field)))
	}
	buffer = binary.LittleEndian.AppendUint16(buffer, message.report.downCount)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(message.unreachedNodes)))
	for _, node := range message.unreachedNodes {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(node))
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(report.Utilization)))
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(report.Slowness)))
	buffer = binary.LittleEndian.AppendUint32(buffer, report.Claim)
	return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(report.StolenShare)))
}

func decodeHeartbeat(payload []byte) (heartbeat, bool) {
	if len(payload) < heartbeatBytes {
		return heartbeat{}, false
	}
	message := heartbeat{
		isPeriodic: payload[0]&flagPeriodic != 0, restrictions: Restriction(payload[1]), wallTime: hlc.Timestamp(binary.LittleEndian.Uint64(payload[2:])),
	}
	report := &message.report.load.LeaderReport
	report.Utilization, report.IsCatchingUp, report.IsStarved = -1, payload[0]&flagCatchingUp != 0, payload[0]&flagStarved != 0
	payload = payload[10:]
	var slowFlag float64
	times, delays, numbers := message.listFields(&slowFlag)
	for _, field := range times {
		*field, payload = time.Duration(binary.LittleEndian.Uint64(payload)), payload[8:]
	}
	for _, field := range delays {
		*field, payload = time.Duration(binary.LittleEndian.Uint32(payload))*time.Microsecond, payload[4:]
	}
	for _, field := range numbers {
		*field, payload = decodeFloat(payload), payload[4:]
	}
	message.report.isSlow, message.report.downCount = slowFlag == 1, binary.LittleEndian.Uint16(payload)
	nodeCount, nodes := int(binary.LittleEndian.Uint16(payload[2:])), payload[4:]
	if len(nodes) < 4*nodeCount {
		return heartbeat{}, false
	}
	for index := range nodeCount {
		message.unreachedNodes = append(message.unreachedNodes, identity.NodeID(binary.LittleEndian.Uint32(nodes[4*index:])))
	}
	if payload = nodes[4*nodeCount:]; len(payload) >= leaderReportBytes {
		report.Utilization, report.Slowness, report.Claim = decodeFloat(payload), decodeFloat(payload[4:]), binary.LittleEndian.Uint32(payload[8:])
		report.StolenShare = decodeFloat(payload[12:])
	}
	return message, message.silence >= 0
}

func decodeFloat(payload []byte) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(payload)))
}
