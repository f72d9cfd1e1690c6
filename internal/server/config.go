package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/version"
)

// The lowest accepted values of settings.
const (
	minMemoryBytes = 64 << 20
	// Below minSnapshotBytesPerSecond, the receivers of concurrent snapshots would time out.
	minSnapshotBytesPerSecond = 2 << 20
	minSplitBytes             = 64 << 10
)

// A shorter cycle interval costs more than none. The longest fits several times into a probe of the loop.
const minCycleInterval, maxCycleInterval = 250 * time.Microsecond, 5 * time.Millisecond

// Config holds the flags of "tidemark start"; errors name them.
type Config struct {
	DataDirectory                   string
	ListenAddress, AdvertiseAddress string
	// JoinAddresses are sorted and distinct.
	JoinAddresses []string
	Zone          string
	// SplitKeys are used only by the node that creates a cluster.
	SplitKeys   [][]byte
	MemoryBytes int64

	History, ErasureDeadline, MaxClockOffset time.Duration
	// CycleInterval scales the ticks and batches of a loaded event loop.
	CycleInterval time.Duration
	// SlowRequestThreshold is the duration from which a request is logged. Zero logs none.
	SlowRequestThreshold time.Duration
	// SplitBytes replaces that field of Tuning.
	SplitBytes int64
	// SnapshotBytesPerSecond bounds the snapshots that the node sends.
	SnapshotBytesPerSecond int64
	// BackupBytesPerSecond bounds the keys and values that the node reads for bases. Zero means the default.
	BackupBytesPerSecond int64
	// BackupKeys is nil if the node has none.
	BackupKeys *objectstore.Keyring
	Tuning     directory.Tuning

	// Credentials is nil for plaintext, which needs a loopback address or IsInsecure.
	Credentials *security.NodeCredentials
	IsInsecure  bool

	Logger *slog.Logger
	Hooks  Hooks
}

// Hooks inject faults. Nil fields are skipped.
type Hooks struct {
	// WrapFS wraps the file system of the log, the tables and the manifest.
	WrapFS func(env.FS) env.FS
	// WrapClock wraps the source of the hybrid logical clock.
	WrapClock func(env.Clock) env.Clock
	// WrapExecutor wraps the executor of the node's tasks.
	WrapExecutor func(env.Executor) env.Executor
	// WrapTransport wraps the transport of peer messages, which runs on loop.
	WrapTransport func(inner transport.Transport, loop env.Loop) transport.Transport
	// IsPeerBlocked drops the peer messages for which it returns true. It runs on the loop.
	IsPeerBlocked func(from, to identity.NodeID) bool
}

// Validate returns an error that names the first bad value.
func (config *Config) Validate() error {
	host, port, err := net.SplitHostPort(config.AdvertiseAddress)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("--advertise is %q, expected a host and port at which other nodes can reach this one", config.AdvertiseAddress)
	}
	if failure := cmp.Or(pb.ValidateText("--advertise", config.AdvertiseAddress), pb.ValidateText("--zone", config.Zone)); failure != nil {
		return failure
	}
	if config.MemoryBytes < minMemoryBytes {
		return fmt.Errorf("--memory is %d bytes, below the minimum of %d MiB", config.MemoryBytes, minMemoryBytes>>20)
	}
	return config.ValidateSettings()
}

// ValidateSettings is the part of Validate that does not concern one particular node.
func (config *Config) ValidateSettings() error {
	switch {
	case config.History < time.Second:
		return fmt.Errorf("--history is %s, below the minimum of 1s", config.History)
	case config.ErasureDeadline <= config.History:
		return fmt.Errorf("--erasure-deadline is %s, but must exceed --history (%s), during which deleted versions stay readable",
			config.ErasureDeadline, config.History)
	case config.MaxClockOffset < time.Millisecond:
		return fmt.Errorf("--max-clock-offset is %s, below the minimum of 1ms", config.MaxClockOffset)
	case config.CycleInterval != 0 && (config.CycleInterval < minCycleInterval || config.CycleInterval > maxCycleInterval):
		return fmt.Errorf("--cycle-interval is %s, expected 0, or %s to %s", config.CycleInterval, minCycleInterval, maxCycleInterval)
	case config.SlowRequestThreshold < 0:
		return fmt.Errorf("--slow-request-threshold is %s, expected 0 or a positive duration", config.SlowRequestThreshold)
	case config.Tuning.RepairDelay <= 0:
		return fmt.Errorf("--repair-delay is %s, expected a positive duration", config.Tuning.RepairDelay)
	case config.SnapshotBytesPerSecond < minSnapshotBytesPerSecond:
		return fmt.Errorf("--snapshot-rate is %d bytes, below the minimum of %d MiB", config.SnapshotBytesPerSecond, minSnapshotBytesPerSecond>>20)
	case config.Tuning.GetMaxVersion() < version.BaselineClusterVersion || config.Tuning.MaxVersion > version.LatestClusterVersion:
		return fmt.Errorf("--max-version is %d, expected %d to %d", config.Tuning.MaxVersion, version.BaselineClusterVersion, version.LatestClusterVersion)
	case config.SplitBytes != 0 && config.SplitBytes < minSplitBytes:
		return fmt.Errorf("--split-size is %d bytes, below the minimum of %d KiB", config.SplitBytes, minSplitBytes>>10)
	}
	for index, key := range config.SplitKeys {
		if len(key) == 0 || len(key) > pb.MaxKeyBytes {
			return fmt.Errorf("split key %d has %d bytes, expected 1 to %d", index+1, len(key), pb.MaxKeyBytes)
		}
	}
	return nil
}
