package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	maxRouteAge = 5 * time.Second
	// routeAgePerShard keeps the requests for all routes a small part of a large cluster's load.
	routeAgePerShard = 5 * time.Millisecond
	statusTimeout    = 30 * time.Second
)

// ClusterDatabase is the Database of a Tidemark cluster.
type ClusterDatabase struct {
	clients []*client.Client
	admin   pb.AdminClient
	batches sync.Pool

	routeMutex sync.Mutex
	routes     []*pb.Route
	routeTime  time.Time

	cpuMutex sync.Mutex
	// cpuTimes holds the last reading of each server process, by boot ID.
	cpuTimes map[uint64]time.Duration
}

// NewClusterDatabase sends calls through clusterClient, and status requests over connection.
func NewClusterDatabase(clusterClient *client.Client, connection grpc.ClientConnInterface) *ClusterDatabase {
	return &ClusterDatabase{
		clients: []*client.Client{clusterClient}, admin: pb.NewAdminClient(connection), cpuTimes: map[uint64]time.Duration{},
		batches: sync.Pool{New: func() any { return &client.Batch{} }},
	}
}

// AddClient adds a client of the same cluster, before the first call. Each call uses a random client.
func (database *ClusterDatabase) AddClient(clusterClient *client.Client) {
	database.clients = append(database.clients, clusterClient)
}

// clientKey is the context key of the client of a session.
type clientKey struct{}

// StartSession implements SessionDatabase.
func (database *ClusterDatabase) StartSession(ctx context.Context) context.Context {
	owner := database.selectClient(ctx)
	return owner.NewSession().BindContext(context.WithValue(ctx, clientKey{}, owner))
}

// selectClient returns the client of the session of ctx, or else a random one.
func (database *ClusterDatabase) selectClient(ctx context.Context) *client.Client {
	if owner, hasSession := ctx.Value(clientKey{}).(*client.Client); hasSession {
		return owner
	}
	return database.clients[rand.IntN(len(database.clients))]
}

// StartWrite implements Database.
func (database *ClusterDatabase) StartWrite(ctx context.Context, write *Write, done func(client.WriteResult, error)) {
	batch := database.batches.Get().(*client.Batch)
	for _, mutation := range write.Mutations {
		if mutation.IsDelete {
			batch.Delete(mutation.Key)
		} else {
			batch.Put(mutation.Key, mutation.Value)
		}
	}
	for _, span := range write.RangeDeletes {
		batch.DeleteRange(span)
		batch.AllowLargePurge()
	}
	if write.Cutoff != 0 {
		batch.SetCutoff(write.Cutoff)
	} else if !write.WrittenBefore.IsZero() {
		batch.SetCutoff(client.NewTimestamp(write.WrittenBefore))
	}
	if write.IfTimestamp != 0 {
		batch.RequireTimestamp(write.Mutations[0].Key, write.IfTimestamp)
	}
	for _, key := range write.AbsentKeys {
		batch.RequireAbsent(key)
	}
	if write.IncrementedKey != nil {
		batch.Add(write.IncrementedKey, 1)
	}
	database.selectClient(ctx).WriteAsync(ctx, batch, done)
	batch.Reset()
	database.batches.Put(batch)
}

// StartGet implements Database.
func (database *ClusterDatabase) StartGet(ctx context.Context, key []byte, options client.ReadOptions, done func(client.GetResult, error)) {
	database.selectClient(ctx).GetAsync(ctx, key, options, done)
}

// StartScan implements Database.
func (database *ClusterDatabase) StartScan(ctx context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error)) {
	database.selectClient(ctx).ScanPageAsync(ctx, span, options, done)
}

// ListReplicas implements Database. It returns the voters, from routes that may be outdated.
func (database *ClusterDatabase) ListReplicas(ctx context.Context, span client.Span) []uint32 {
	database.routeMutex.Lock()
	if time.Since(database.routeTime) > maxRouteAge+time.Duration(len(database.routes))*routeAgePerShard {
		if response, err := database.selectClient(ctx).GetRoutes(ctx); err == nil {
			database.routes, database.routeTime = response.Routes, time.Now()
		}
	}
	routes := database.routes
	database.routeMutex.Unlock()

	var nodes []uint32
	shardCount, replicaCounts := 0, map[uint32]int{}
	for _, route := range routes {
		if !route.Shard.GetKeySpan().Overlaps(keyspan.Span{Start: span.Start, End: span.End}) {
			continue
		}
		shardCount++
		for _, replica := range route.Shard.Replicas {
			if replica.IsVoter() {
				replicaCounts[uint32(replica.GetNode())]++
			}
		}
	}
	for node, count := range replicaCounts {
		if count == shardCount {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// GetCPUTime implements Database. It misses what a process used between its last reading and its end.
func (database *ClusterDatabase) GetCPUTime(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := database.admin.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{}, grpc.WaitForReady(true))
	if err != nil {
		return 0, err
	}
	database.cpuMutex.Lock()
	defer database.cpuMutex.Unlock()
	for _, node := range status.Nodes {
		if node.Error == "" {
			database.cpuTimes[node.BootId] = time.Duration(node.CpuNanoseconds)
		}
	}
	if len(database.cpuTimes) == 0 {
		return 0, errors.New("no node reported its CPU time")
	}
	var total time.Duration
	for _, cpuTime := range database.cpuTimes {
		total += cpuTime
	}
	return total, nil
}
