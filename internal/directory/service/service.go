// Package service is the directory leader's side: it stores the records as rows of the directory shard, answers the
// nodes' reports with change feeds, advances the erasure watermark, and orders moves. It runs on the node's loop.
package service

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	serviceRestartDelay = 200 * time.Millisecond
	serviceTickInterval = 250 * time.Millisecond
	// A write takes no more operations once it has maxWriteBytes, about 600 descriptors, which one callback applies.
	maxWriteBytes           = 64 << 10
	maxQueuedOperationCount = 8192
)

// Service owns the records during one period of leadership of the directory shard.
//
// It reads all rows, then makes one write at a time. Each write replaces the cluster row on the
// condition that the row is the one that the service last saw, so a write from an earlier service
// cannot interleave. After any failure the service is discarded, and a new one reads the rows again.
type Service struct {
	options Options
	// id is the timestamp of the service's first write. Until it is set, requests are redirected.
	id        uint64
	isStopped bool
	startTime time.Duration

	// catalog holds the committed records.
	catalog *catalog.Catalog
	// clusterRowTimestamp is zero if the shard has no rows yet.
	clusterRowTimestamp uint64
	nodesByToken        map[string]identity.NodeID
	queue               []operation
	isWriting           bool
	clientID, sequence  uint64

	// Everything below is rebuilt from reports.
	nodes        map[identity.NodeID]*nodeState
	hints        catalog.ChangeLog[identity.ShardID, *directorypb.LeaderHint]
	usages       map[identity.ShardID]*directorypb.ShardUsage
	clusterLoad  *directorypb.ClusterLoad
	erasureRound uint64
	mover        *mover
	feeds        feedQueue
	tree         feedTree
	lookups      Pacer
	// roundWatermarks is the result of the last round, which may not be committed yet. It changes only with erasureRound.
	roundWatermarks   watermark.Map
	assumed           assumedWatermarks
	erasureWriteCount int
	// invalidatingNode is the last node that has voided a round, until a later one has a result.
	invalidatingNode identity.NodeID
	absence          absenceState
}

// operation changes records. respond may be nil; otherwise it gets the result once the change is durable.
type operation struct {
	apply   func(*transaction) *directorypb.ServiceResponse
	respond func(*directorypb.ServiceResponse)
}

func newService(options Options, clientID uint64) *Service {
	service := &Service{
		options: options, catalog: catalog.New(), clientID: clientID, nodesByToken: map[string]identity.NodeID{},
		nodes: map[identity.NodeID]*nodeState{}, usages: map[identity.ShardID]*directorypb.ShardUsage{},
		feeds: feedQueue{Pacer{Loop: options.Loop}, map[identity.NodeID]waitingReport{}}, lookups: Pacer{Loop: options.Loop},
	}
	service.mover = newMover(service)
	return service
}

// Start returns a service that redirects requests until it has read the rows and committed its first write.
func Start(options Options) *Service {
	service := newService(options, options.Random.Uint64()|1)
	options.Loop.Post(func() { service.readRows(pb.NewSpan(keyspan.FromPrefix([]byte(catalog.RowPrefix))), 0, nil) })
	return service
}

// Stop ends the service, and redirects its queued operations.
func (service *Service) Stop() {
	service.isStopped = true
	service.redirect(service.queue)
}

func (service *Service) redirect(operations []operation) {
	for _, operation := range operations {
		if operation.respond != nil {
			operation.respond(&directorypb.ServiceResponse{Redirect: service.options.GetSeed()})
		}
	}
}

// restart replaces the service, whose records may differ from the rows.
func (service *Service) restart(cause error) {
	service.options.Logger.Info("restarting the directory service", "error", cause)
	service.id = 0
	service.options.Loop.Schedule(serviceRestartDelay, func() {
		if !service.isStopped {
			service.options.Restart()
		}
	})
}

// readRows reads span at one timestamp, page by page, and then initializes the service.
func (service *Service) readRows(span *pb.Span, readTimestamp uint64, records []*directorypb.Record) {
	request := &pb.Request{Direct: true, Scan: &pb.ScanRequest{Span: span, ReadTimestamp: readTimestamp}}
	service.options.Store.ServeSystem(request, func(response *pb.Response) {
		service.options.Loop.Post(func() {
			if service.isStopped {
				return
			}
			page, err := service.decodePage(response)
			switch {
			case err != nil:
				service.restart(err)
			case response.Scan.RemainingSpan != nil:
				service.readRows(response.Scan.RemainingSpan, response.Scan.ReadTimestamp, append(records, page...))
			default:
				service.initialize(append(records, page...))
			}
		})
	})
}

func (service *Service) decodePage(response *pb.Response) ([]*directorypb.Record, error) {
	if response.Error != nil {
		return nil, response.Error
	}
	page := &pb.ScanResponse{}
	if err := page.UnmarshalVT(response.Scan.EncodedRows); err != nil {
		return nil, err
	}
	records := make([]*directorypb.Record, len(page.Rows))
	for index, row := range page.Rows {
		records[index] = &directorypb.Record{}
		if err := records[index].UnmarshalVT(row.Value); err != nil {
			return nil, fmt.Errorf("decode directory row %q: %w", row.Key, err)
		}
		if records[index].Cluster != nil {
			service.clusterRowTimestamp = row.Timestamp
		}
	}
	return records, nil
}

// initialize loads records, and then makes the first write.
func (service *Service) initialize(records []*directorypb.Record) {
	slices.SortFunc(records, func(left, right *directorypb.Record) int { return cmp.Compare(left.Sequence, right.Sequence) })
	recoveries := service.options.Recoveries
	isAdopted := isPlanAdopted(records, recoveries)
	var discardedKeys []catalog.Key
	if !isAdopted && recoveries.GetLastPlan().Trimmed != nil {
		service.restart(fmt.Errorf("the directory's rows precede the last recovery, whose plan node %d has trimmed", service.options.NodeID))
		return
	} else if !isAdopted {
		records, discardedKeys = removeDiscardedShards(records, recoveries.GetLastPlan())
	}
	service.runInSteps(len(records), func(index int) { service.applyRecord(records[index]) }, func() {
		service.makeFirstWrite(isAdopted, discardedKeys)
	})
}

// makeFirstWrite fences earlier services, and may found the cluster or raise it to the baseline's version.
func (service *Service) makeFirstWrite(isAdopted bool, discardedKeys []catalog.Key) {
	recoveries := service.options.Recoveries
	service.mover.loadLayout()
	transaction := service.beginTransaction()
	if service.clusterRowTimestamp == 0 && !isAdopted {
		transaction.put(&directorypb.Record{Cluster: &directorypb.ClusterRecord{Version: version.FirstClusterVersion}})
	} else if service.clusterRowTimestamp == 0 {
		// Only founders hold the directory shard at this point. Reports supply the descriptors.
		founding := service.options.AgentCatalog
		if founding.GetCluster() == nil {
			service.restart(fmt.Errorf("the directory shard is empty, and node %d has lost the founding records", service.options.NodeID))
			voters := placement.GetVoters(service.options.Store.GetRoute(identity.DirectoryShardID).GetShard())
			// If this founder cannot take over, the restarted service tries another.
			_ = service.options.Store.TransferLeader(identity.DirectoryShardID, voters[service.options.Random.IntN(len(voters))])
			return
		}
		transaction.put(&directorypb.Record{Cluster: founding.GetCluster()})
		for _, node := range founding.ListNodes() {
			transaction.put(&directorypb.Record{Node: node})
		}
	}
	if !isAdopted {
		transaction.deletedKeys = discardedKeys
		transaction.adoptPlan(recoveries)
	}
	if transaction.getCluster().Version < service.options.MinClusterVersion {
		transaction.editCluster().Version = service.options.MinClusterVersion
	}
	service.commit(transaction, func(isCommitted bool) {
		if isCommitted {
			service.id, service.erasureRound = service.clusterRowTimestamp, service.clusterRowTimestamp
			service.startTime = service.options.Loop.GetMonotonicTime()
			service.options.Logger.Info("serving the directory",
				"node_count", len(service.catalog.GetNodeIDs()), "shard_count", service.catalog.CountShards())
			service.runTick()
			service.options.Loop.Schedule(service.getReportTimeout(), service.notifySilentNodes)
		}
	})
}

func (service *Service) isServing() bool { return service.id != 0 && !service.isStopped }

func (service *Service) runTick() {
	if !service.isServing() {
		return
	}
	service.options.Loop.Schedule(serviceTickInterval, service.runTick)
	service.computeClusterLoad()
	service.advanceErasure()
	service.finishDecommissions()
	service.forgetReplacedDisks()
	service.mover.runTick()
}

// HandleRequest answers request, with a redirect if the service is not serving.
func (service *Service) HandleRequest(request *directorypb.ServiceRequest, respond func(*directorypb.ServiceResponse)) {
	submit := func(apply func(*transaction) *pb.Error) { service.submitChange(request.Change, apply, respond) }
	switch {
	// A change of a node's state needs every summary. The caller of a new service retries until they are there.
	case !service.isServing(), request.SetNodeState != nil && !service.hasAllReports():
		respond(&directorypb.ServiceResponse{Redirect: service.options.GetSeed()})
	case request.Report != nil:
		service.handleReport(request.Report, respond)
	case request.LookUpRoutes != nil:
		service.lookUpRoutes(request.LookUpRoutes.Key, respond)
	case request.Register != nil:
		service.submit(operation{respond: respond, apply: func(transaction *transaction) *directorypb.ServiceResponse {
			return service.registerNode(transaction, request.Register)
		}})
	case request.AllocateShardCount != 0:
		service.submit(operation{respond: respond, apply: func(transaction *transaction) *directorypb.ServiceResponse {
			cluster := transaction.editCluster()
			response := &directorypb.ServiceResponse{FirstShardId: cluster.NextShardId}
			cluster.NextShardId += uint64(request.AllocateShardCount)
			return response
		}})
	case request.SetSetting != nil:
		submit(func(transaction *transaction) *pb.Error {
			return transaction.setSetting(request.SetSetting, service.options.MaxSettingBytes)
		})
	case request.ReadNodeId != 0:
		service.submit(operation{respond: respond, apply: func(transaction *transaction) *directorypb.ServiceResponse {
			return &directorypb.ServiceResponse{
				Node: transaction.getNode(identity.NodeID(request.ReadNodeId)), RecordSequence: service.catalog.GetLastSequence(),
			}
		}})
	case request.ReadSetting != "":
		service.submit(operation{respond: respond, apply: func(transaction *transaction) *directorypb.ServiceResponse {
			response := transaction.checkChange(request.Change)
			response.Setting = transaction.get(catalog.GetSettingKey(request.ReadSetting))
			return response
		}})
	case request.SetNodeState != nil:
		submit(func(transaction *transaction) *pb.Error {
			return service.setNodeState(transaction, request.SetNodeState)
		})
	case request.FinalizeVersion != 0:
		submit(func(transaction *transaction) *pb.Error {
			return transaction.finalizeVersion(request.FinalizeVersion, request.PinnedNodeIds)
		})
	case request.FinishRecovery:
		submit(func(transaction *transaction) *pb.Error {
			return transaction.finishRecovery(service.options.Recoveries)
		})
	case request.PreSplit != nil && request.Change == nil:
		respond(service.mover.handlePreSplit(request.PreSplit.Keys))
	case request.PreSplit != nil:
		service.submitJob(request.Change, func() *directorypb.ServiceResponse {
			return service.mover.handlePreSplit(request.PreSplit.Keys)
		}, respond)
	case request.MoveReplica != nil:
		service.submitJob(request.Change, func() *directorypb.ServiceResponse {
			return &directorypb.ServiceResponse{Error: service.mover.moveReplica(request.MoveReplica)}
		}, respond)
	case request.ListSummaries:
		respond(service.listSummaries())
	case request.LowerWatermarks != 0:
		service.lowerWatermarks(request.LowerWatermarks, respond)
	case request.LevelWatermarks != nil:
		submit(func(transaction *transaction) *pb.Error {
			return service.levelWatermarks(transaction, request.LevelWatermarks)
		})
	case request.GetErasureEvidence:
		service.collectErasureEvidence(respond)
	case request.ListUsages:
		service.listUsages(respond)
	case request.ReadSequence, request.Change != nil:
		submit(func(*transaction) *pb.Error { return nil })
	default:
		respond(&directorypb.ServiceResponse{Error: newInvalidError("node %d does not support the directory request", service.options.NodeID)})
	}
}

// update queues a change that nobody waits for. If it is lost, its cause recurs.
func (service *Service) update(apply func(*transaction)) {
	service.submit(operation{apply: func(transaction *transaction) *directorypb.ServiceResponse {
		apply(transaction)
		return nil
	}})
}

func (service *Service) submit(next operation) {
	if len(service.queue) >= maxQueuedOperationCount {
		service.redirect([]operation{next})
		return
	}
	service.queue = append(service.queue, next)
	service.writeQueued()
}

// writeQueued commits the queued operations together.
func (service *Service) writeQueued() {
	if service.isWriting || !service.isServing() || len(service.queue) == 0 {
		return
	}
	transaction := service.beginTransaction()
	var responses []*directorypb.ServiceResponse
	isAwaited := false
	for _, operation := range service.queue {
		responses = append(responses, operation.apply(transaction))
		isAwaited = isAwaited || operation.respond != nil
		if transaction.byteCount > maxWriteBytes {
			break
		}
	}
	operations := service.queue[:len(responses)]
	service.queue = slices.Clone(service.queue[len(responses):])
	// An answer needs a write even if nothing changed: it proves that the records were current.
	if !isAwaited && len(transaction.records) == 0 {
		return
	}
	service.commit(transaction, func(isCommitted bool) {
		if !isCommitted {
			service.redirect(operations)
			return
		}
		for index, operation := range operations {
			if responses[index] != nil {
				responses[index].Sequence = transaction.lastSequence
			}
			if operation.respond != nil {
				operation.respond(responses[index])
			}
		}
		service.writeQueued()
	})
}

func (service *Service) commit(transaction *transaction, done func(isCommitted bool)) {
	records := transaction.finish()
	service.sequence++
	request := &pb.WriteRequest{
		Id:                       &pb.RequestId{ClientId: service.clientID, Sequence: service.sequence, Timestamp: uint64(service.options.Clock.GetPhysicalTime())},
		LowestUnansweredSequence: service.sequence,
		Precondition: &pb.Precondition{
			Key: catalog.GetClusterKey().GetRowKey(), IfTimestamp: service.clusterRowTimestamp, IfAbsent: service.clusterRowTimestamp == 0,
		},
	}
	for _, record := range records {
		encoded := catalog.EncodeRecord(record)
		if err := transaction.checkFields(record, encoded); err != nil {
			service.options.Logger.Error("refusing a record that the cluster version lacks", "error", err)
			service.restart(err)
			done(false)
			return
		}
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: catalog.GetKey(record).GetRowKey(), Value: encoded})
	}
	for _, key := range transaction.deletedKeys {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: key.GetRowKey(), Delete: true})
	}
	service.isWriting = true
	service.options.Stats.WriteCount++
	service.options.Store.ServeSystem(&pb.Request{Direct: true, Write: request}, func(response *pb.Response) {
		service.options.Loop.Post(func() {
			if service.isStopped {
				done(response.Error == nil)
				return
			}
			if response.Error != nil {
				service.restart(response.Error)
				done(false)
				return
			}
			service.isWriting, service.clusterRowTimestamp = false, response.Write.CommitTimestamp
			for _, record := range records {
				service.applyRecord(record)
			}
			done(true)
		})
	})
}

func (service *Service) applyRecord(record *directorypb.Record) {
	for _, id := range service.catalog.Put(record) {
		service.forgetShard(id)
	}
	if node := record.Node; node != nil {
		id := identity.NodeID(node.Id)
		service.tree.members = nil
		service.nodesByToken[node.Token] = max(service.nodesByToken[node.Token], id)
		service.options.PublishAddress(node)
		if service.nodes[id] == nil {
			service.nodes[id] = service.newNodeState(node)
		}
	}
	if record.Shard != nil {
		service.mover.advanceMove(record.Shard.GetShardID())
	}
}

func newUnavailableError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func newInvalidError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

// CountActiveMoves returns the number of shards that are moving.
func (service *Service) CountActiveMoves() int { return len(service.mover.moves) }
