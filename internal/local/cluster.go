// Package local runs a cluster as processes on this machine, on loopback addresses.
package local

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// MaxNodeCount is the size of the largest cluster.
	MaxNodeCount = 1000
	// DefaultNodeCount is the size of a new cluster whose options name none.
	DefaultNodeCount = 5

	stateFileName = "cluster.json"
	splitFileName = "split-keys.txt"
	formatVersion = 1
)

// Options describes a cluster. For an existing cluster, zero values keep the stored ones.
type Options struct {
	// Directory holds the cluster's description, and each node's data directory and log file.
	Directory string
	// NodeCount may exceed the size of an existing cluster, which adds nodes.
	NodeCount int
	// ReplicationFactor is that of a new cluster. If zero, it is the highest that NodeCount permits.
	ReplicationFactor int
	// ConfirmsReplicas lets the data directories of an earlier release open with fewer than five voters.
	ConfirmsReplicas bool
	// BasePort is the first of consecutive ports. If zero, each node gets a free port.
	BasePort int
	// ZoneCount spreads the nodes over zone-1, zone-2 and so on, in turn.
	ZoneCount int
	// SplitKeys are the shard boundaries of a new cluster.
	SplitKeys [][]byte
	// MemoryBytes is divided among the nodes. If zero, it is half of the machine's memory.
	MemoryBytes int64
	// Settings are further flags of "tidemark start", each in the form --name=value. They
	// replace the stored settings of the same name.
	Settings []string
	// CertsDirectory holds the certificate that all nodes share. If empty, they do not use TLS.
	CertsDirectory string

	// Command is the program and the arguments before "start". The default is this executable.
	Command []string
	// ConfigureProcess, if set, may change a node's command line and environment before each start.
	ConfigureProcess func(node *Node, process *Process)
	// IsDetached lets the nodes outlive this process. Otherwise they end with it.
	IsDetached bool
}

// Process is the command line and environment of a node that is about to start.
type Process struct {
	Arguments, Environment []string
}

// Cluster is a set of nodes, running or not. Calls for different nodes may be concurrent;
// Open and AddNodes may not run beside any other call.
type Cluster struct {
	// Nodes are in order of creation. The founders come first, with IDs from 1.
	Nodes   []*Node
	options Options
	state   state
	// mutex serializes the creation of the cluster and the recording of node IDs.
	mutex sync.Mutex
	// reservations are closed when the Cluster is garbage collected.
	reservations []net.Listener
}

// state is the content of cluster.json.
type state struct {
	FormatVersion  int                `json:"format_version"`
	ClusterID      identity.ClusterID `json:"cluster_id,string"`
	BasePort       int                `json:"base_port"`
	ZoneCount      int                `json:"zone_count"`
	MemoryBytes    int64              `json:"memory_bytes"`
	CertsDirectory string             `json:"certs_dir,omitempty"`
	JoinAddresses  []string           `json:"join_addresses"`
	Settings       []string           `json:"settings"`
	Nodes          []*Node            `json:"nodes"`
	// ReplicationFactor is zero if an earlier release created the cluster.
	ReplicationFactor int `json:"replication_factor,omitempty"`
}

// Node is one data directory and its address.
type Node struct {
	// ID is zero until the node has served once. It changes if the data directory is emptied.
	ID      identity.NodeID `json:"id"`
	Address string          `json:"address"`
	Zone    string          `json:"zone"`

	DataDirectory string `json:"-"`
	// LogPath receives the standard output and error of every run.
	LogPath string `json:"-"`

	// child is the last process that this Cluster started for the node, or nil.
	child   *child
	cluster *Cluster
}

// Load opens the existing cluster in options.Directory and changes nothing. The error matches
// fs.ErrNotExist if there is none.
func Load(options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.readState()
}

// Open creates or extends the cluster's description. It starts no process.
func Open(options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err = cluster.readState(); errors.Is(err, fs.ErrNotExist) {
		err = cluster.initializeState()
	}
	if err != nil {
		return nil, err
	}
	if options.NodeCount == 0 {
		options.NodeCount = len(cluster.Nodes)
		if options.NodeCount == 0 {
			options.NodeCount = DefaultNodeCount
		}
	}
	// An added node that has never served, as after a refusal, can be dropped again.
	for len(cluster.Nodes) > max(options.NodeCount, 1) && cluster.Nodes[0].ID != 0 && cluster.Nodes[len(cluster.Nodes)-1].ID == 0 {
		cluster.Nodes = cluster.Nodes[:len(cluster.Nodes)-1]
	}
	if options.NodeCount < len(cluster.Nodes) {
		return nil, fmt.Errorf("the cluster in %s has %d nodes, more than the %d requested", options.Directory, len(cluster.Nodes), options.NodeCount)
	}
	if options.BasePort != 0 && options.BasePort != cluster.state.BasePort {
		return nil, fmt.Errorf("the cluster in %s starts at %s, not at base port %d", options.Directory, cluster.Nodes[0].Address, options.BasePort)
	}
	if options.MemoryBytes != 0 {
		cluster.state.MemoryBytes = options.MemoryBytes
	}
	if options.CertsDirectory != "" {
		if cluster.state.CertsDirectory, err = filepath.Abs(options.CertsDirectory); err != nil {
			return nil, err
		}
	}
	cluster.state.Settings = mergeSettings(slices.DeleteFunc(cluster.state.Settings, isRemovedSetting), options.Settings)
	_, err = cluster.AddNodes(options.NodeCount - len(cluster.Nodes))
	if err == nil && options.ConfirmsReplicas {
		err = cluster.confirmReplicas()
	}
	return cluster, err
}

func newCluster(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	options.Directory = directory
	if len(options.Command) == 0 {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		options.Command = []string{executable}
	}
	return &Cluster{options: options}, nil
}

func (cluster *Cluster) getPath(name string) string {
	return filepath.Join(cluster.options.Directory, name)
}

func (cluster *Cluster) readState() error {
	path := cluster.getPath(stateFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &cluster.state); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if cluster.state.FormatVersion != formatVersion {
		return fmt.Errorf("%s has format version %d, expected %d", path, cluster.state.FormatVersion, formatVersion)
	}
	for _, node := range cluster.state.Nodes {
		cluster.appendNode(node)
	}
	return nil
}

func (cluster *Cluster) initializeState() error {
	options := cluster.options
	cluster.state = state{FormatVersion: formatVersion, BasePort: options.BasePort, ZoneCount: options.ZoneCount}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	var lines strings.Builder
	for _, key := range options.SplitKeys {
		lines.WriteString(hex.EncodeToString(key) + "\n")
	}
	return os.WriteFile(cluster.getPath(splitFileName), []byte(lines.String()), 0o600)
}

// writeState leaves an unchanged file as it is, so that a cluster can start on a full disk.
func (cluster *Cluster) writeState() error {
	cluster.state.Nodes = cluster.Nodes
	content, err := json.MarshalIndent(cluster.state, "", "  ")
	if err != nil {
		return err
	}
	path := cluster.getPath(stateFileName)
	if stored, err := os.ReadFile(path); err == nil && bytes.Equal(stored, content) {
		return nil
	}
	return renameio.WriteFile(path, content, 0o600)
}

func (cluster *Cluster) appendNode(node *Node) {
	node.DataDirectory = cluster.getPath("node-" + strconv.Itoa(len(cluster.Nodes)+1))
	node.cluster = cluster
	node.LogPath = node.DataDirectory + ".log"
	cluster.Nodes = append(cluster.Nodes, node)
}

// AddNodes adds count nodes to the description, without starting them.
func (cluster *Cluster) AddNodes(count int) ([]*Node, error) {
	first := len(cluster.Nodes)
	if count < 0 || first+count > MaxNodeCount {
		return nil, fmt.Errorf("node count is %d, expected 1 to %d", first+count, MaxNodeCount)
	}
	if err := cluster.setReplicationFactor(first + count); err != nil {
		return nil, err
	}
	ports, err := cluster.choosePorts(count)
	if err != nil {
		return nil, err
	}
	for _, port := range ports {
		node := &Node{Address: formatAddress(port)}
		if cluster.state.ZoneCount > 0 {
			node.Zone = "zone-" + strconv.Itoa(len(cluster.Nodes)%cluster.state.ZoneCount+1)
		}
		cluster.appendNode(node)
	}
	if cluster.state.ClusterID == 0 {
		cluster.state.JoinAddresses = cluster.GetEndpoints()[:min(pb.DefaultReplicationFactor, len(cluster.Nodes))]
	}
	return cluster.Nodes[first:], cluster.writeState()
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// choosePorts returns free ports in increasing order. Random ports lie below the ephemeral
// range, so that no outgoing connection takes the port of a node that is down.
func (cluster *Cluster) choosePorts(count int) ([]int, error) {
	const firstRandomPort, randomPortCount = 24000, 8700
	var ports []int
	if cluster.state.BasePort != 0 {
		for index := range count {
			port := cluster.state.BasePort + len(cluster.Nodes) + index
			if err := checkPortIsFree(port); err != nil {
				return nil, fmt.Errorf("base port %d: %w", cluster.state.BasePort, err)
			}
			ports = append(ports, port)
		}
		return ports, nil
	}
	used := cluster.GetEndpoints()
	for _, offset := range rand.Perm(randomPortCount) {
		port := firstRandomPort + offset
		if len(ports) < count && !slices.Contains(used, formatAddress(port)) && cluster.reservePort(port) && checkPortIsFree(port) == nil {
			ports = append(ports, port)
		}
	}
	if len(ports) < count {
		return nil, fmt.Errorf("found %d free ports, expected %d", len(ports), count)
	}
	slices.Sort(ports)
	return ports, nil
}

// detachedReservations keeps the reservations of the nodes that outlive their Cluster.
var detachedReservations sync.Map

// reservePort keeps other clusters from choosing port while this one is in use, even when its node
// is down. The reservation is an abstract Unix socket, which ends with this process.
func (cluster *Cluster) reservePort(port int) bool {
	reservation, err := net.Listen("unix", "@tidemark-local-port-"+strconv.Itoa(port))
	if err == nil {
		cluster.reservations = append(cluster.reservations, reservation)
		if cluster.options.IsDetached {
			detachedReservations.Store(port, reservation)
		}
	}
	return err == nil
}

func checkPortIsFree(port int) error {
	// The socket only binds. A child that is forked meanwhile would keep a listener open until its exec, and block the node's bind.
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	err = errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}))
	if err != nil {
		return fmt.Errorf("listen tcp %s: bind: %w", formatAddress(port), err)
	}
	return nil
}

// GetEndpoints returns the address of every node.
func (cluster *Cluster) GetEndpoints() []string {
	endpoints := make([]string, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		endpoints[index] = node.Address
	}
	return endpoints
}

// GetSettings returns the stored settings, each in the form --name=value.
func (cluster *Cluster) GetSettings() []string { return cluster.state.Settings }

// FindNode returns the node with the given ID, or nil.
func (cluster *Cluster) FindNode(id identity.NodeID) *Node {
	for _, node := range cluster.Nodes {
		if node.ID == id {
			return node
		}
	}
	return nil
}

// isRemovedSetting reports whether only an earlier release accepts a stored setting.
func isRemovedSetting(setting string) bool { return strings.HasPrefix(setting, "--recovery-timeout=") }

func mergeSettings(stored, given []string) []string {
	for _, setting := range given {
		name, _, _ := strings.Cut(setting, "=")
		stored = slices.DeleteFunc(stored, func(old string) bool { return strings.HasPrefix(old, name+"=") })
	}
	return append(stored, given...)
}

// describeProcess gives the node its share of the machine's memory and cores.
func (cluster *Cluster) describeProcess(node *Node) (*Process, error) {
	const minMemoryBytes, minCoreCount = 64 << 20, 2
	memoryBytes := cluster.state.MemoryBytes
	if memoryBytes == 0 {
		var err error
		if memoryBytes, err = GetDefaultMemoryBytes(); err != nil {
			return nil, err
		}
	}
	nodeCount := len(cluster.Nodes)
	process := &Process{
		Arguments: slices.Concat(cluster.options.Command, []string{
			"start",
			"--data-dir=" + node.DataDirectory,
			"--listen=" + node.Address,
			"--advertise=" + node.Address,
			"--join=" + strings.Join(cluster.state.JoinAddresses, ","),
			"--zone=" + node.Zone,
			"--certs-dir=" + cluster.state.CertsDirectory,
			"--split-keys-file=" + cluster.getPath(splitFileName),
			"--memory=" + strconv.FormatInt(max(memoryBytes/int64(nodeCount), minMemoryBytes), 10),
		}, cluster.state.Settings),
		// A later entry wins, so the caller's own GOMAXPROCS is passed on.
		Environment: append([]string{"GOMAXPROCS=" + strconv.Itoa(max(runtime.GOMAXPROCS(0)/nodeCount, minCoreCount))}, os.Environ()...),
	}
	if cluster.options.ConfigureProcess != nil {
		cluster.options.ConfigureProcess(node, process)
	}
	return process, nil
}
