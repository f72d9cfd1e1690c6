package liveness

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// Restriction is a set of reasons why a node must not lead.
type Restriction uint8

// The restrictions.
const (
	RestrictionDiskStalled Restriction = 1 << iota // A log sync or a table operation takes too long.
	RestrictionClockOffset                         // The clock is too far from the peers' median.
	RestrictionDraining                            // An operator is stopping or removing the node.
	RestrictionSlowLoop                            // The process is stopped or starved repeatedly.
	RestrictionSlowDisk                            // Log syncs take much longer than the peers'.
	RestrictionSlowNetwork                         // Round trips take much longer than the peers'.

	// RestrictionsDegraded are the symptoms of a node that is slower than its peers.
	RestrictionsDegraded = RestrictionDiskStalled | RestrictionSlowLoop | RestrictionSlowDisk | RestrictionSlowNetwork
)

// ListNames returns the names of the restrictions in the set.
func (restrictions Restriction) ListNames() (names []string) {
	for index, name := range [...]string{"disk stalled", "clock wrong", "draining", "slow process", "slow disk", "slow network"} {
		if restrictions&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// heartbeatBytes is the size of a heartbeat without unreachedNodes.
const heartbeatBytes = 102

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
	report  healthReport
	// unreachedNodes are the sender's peers that are down, or have just come up.
	unreachedNodes []identity.NodeID
}

func (message heartbeat) appendEncoded(buffer []byte) []byte {
	report := &message.report
	var flags byte
	if message.isPeriodic {
		flags = 1
	}
	buffer = append(buffer, flags, byte(message.restrictions))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(message.wallTime))
	for _, value := range [...]time.Duration{
		message.sendTime, message.echoTime, message.holdDelay, message.silence,
		report.stall, report.current[0], report.current[1], report.current[2], report.recent[0], report.recent[1], report.recent[2],
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(value))
	}
	buffer = binary.LittleEndian.AppendUint16(buffer, report.downCount)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(message.unreachedNodes)))
	for _, node := range message.unreachedNodes {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(node))
	}
	return buffer
}

func decodeHeartbeat(payload []byte) (heartbeat, bool) {
	if len(payload) < heartbeatBytes {
		return heartbeat{}, false
	}
	readDuration := func(offset int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(payload[offset:])) }
	message := heartbeat{
		isPeriodic:   payload[0]&1 != 0,
		restrictions: Restriction(payload[1]),
		wallTime:     hlc.Timestamp(binary.LittleEndian.Uint64(payload[2:])),
		sendTime:     readDuration(10),
		echoTime:     readDuration(18),
		holdDelay:    readDuration(26),
		silence:      readDuration(34),
		report: healthReport{
			stall:     readDuration(42),
			current:   latencies{readDuration(50), readDuration(58), readDuration(66)},
			recent:    latencies{readDuration(74), readDuration(82), readDuration(90)},
			downCount: binary.LittleEndian.Uint16(payload[98:]),
		},
	}
	endOffset := heartbeatBytes + 4*int(binary.LittleEndian.Uint16(payload[100:]))
	if len(payload) < endOffset {
		return heartbeat{}, false
	}
	for offset := heartbeatBytes; offset < endOffset; offset += 4 {
		message.unreachedNodes = append(message.unreachedNodes, identity.NodeID(binary.LittleEndian.Uint32(payload[offset:])))
	}
	return message, message.silence >= 0
}
