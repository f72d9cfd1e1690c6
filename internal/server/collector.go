package server

import (
	"context"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/ratelimit"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// nodeCollector reads the node's state for each scrape.
type nodeCollector struct {
	server *Server
}

// nodeSample is the state that only the loop can read.
type nodeSample struct {
	status                                                 *pb.NodeStatus
	unverifiedCount, leaderlessCount, underReplicatedCount int
	countOfflineShards                                     func() int
	erasedThrough, now                                     hlc.Timestamp
	liveness                                               liveness.Stats
	corruptionCount                                        uint64
	holdCount, sealCount                                   int
	erasureDeadline                                        time.Duration
	rateLimits                                             ratelimit.Stats
	retention                                              retention.Stats
	backup                                                 *pb.BackupStatus
	// stats holds the GetStats result of each component.
	stats map[string]any
}

// Describe sends nothing, because the components' statistics determine the set of metrics.
func (*nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collector *nodeCollector) Collect(output chan<- prometheus.Metric) {
	server := collector.server
	sample, err := backend.ReadOnLoop(context.Background(), server.Loop, server.sampleNode)
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	emit := func(valueType prometheus.ValueType, name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metrics.NamePrefix+name, help, nil, nil), valueType, value)
	}
	emitGauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value) }
	status := sample.status
	emitGauge("ready", "1 if /readyz succeeds.", metrics.ConvertBool(status.IsReady))
	emitGauge("leader_share", "0 while the node cannot lead or is slower than its peers, and otherwise 1.", metrics.ConvertBool(sample.liveness.ShouldLead))
	emitGauge("can_lead", "0 while the node drains, is degraded, has a wrong clock or lacks the backup repository.", metrics.ConvertBool(status.LeadRestriction == ""))
	emitGauge("disk_stalled", "1 while a log sync takes over 250 ms or a table operation over 2 s, and three times as long as on its peers.",
		metrics.ConvertBool(sample.liveness.Restrictions&liveness.RestrictionDiskStalled != 0))
	degraded := prometheus.NewDesc(metrics.NamePrefix+"degraded", "1 while the node is much slower than its peers.", []string{"symptom"}, nil)
	for _, symptom := range liveness.RestrictionsDegraded.ListNames() {
		hasSymptom := slices.Contains(sample.liveness.Restrictions.ListNames(), symptom)
		output <- prometheus.MustNewConstMetric(degraded, prometheus.GaugeValue, metrics.ConvertBool(hasSymptom), symptom)
	}
	emit(prometheus.CounterValue, "corrupt_replicas_total", "Corrupt or missing tables, manifests and log data found.", float64(sample.corruptionCount))
	emitGauge("replicas", "Replicas of data shards on this node.", float64(status.ReplicaCount))
	emitGauge("leaders", "Data shards that this node leads.", float64(status.LeaderCount))
	emitGauge("unverified_replicas", "Replicas that neither vote nor answer until they catch up.", float64(sample.unverifiedCount))
	emitGauge("leaderless_replicas", "Voters on this node that know of no live leader, or lead a shard that is closed or lacks a quorum of working disks.", float64(sample.leaderlessCount))
	emitGauge("offline_shards", "On the directory's leader: shards none of whose nodes reports.", float64(sample.countOfflineShards()))
	emitGauge("under_replicated_shards", "Shards that this node leads, and that lack a live, verified voter with a working disk.", float64(sample.underReplicatedCount))
	emitGauge("replication_lag_seconds", "The longest time that a replica takes to apply a committed entry, or 0 below one second.",
		time.Duration(status.LagNanoseconds).Seconds())
	emitGauge("stored_bytes", "Size of this node's replicas.", float64(status.StoredBytes))
	emitGauge("clock_offset_seconds", "This node's clock minus the median of its peers.", sample.liveness.ClockOffset.Seconds())
	emitGauge("max_clock_offset_seconds", "The value of --max-clock-offset.", server.config.MaxClockOffset.Seconds())
	emitGauge("erasure_deadline_seconds", "The cluster's --erasure-deadline.", sample.erasureDeadline.Seconds())
	emitGauge("holds", "Holds in the cluster, those of exports included.", float64(sample.holdCount))
	emitGauge("rate_limits", "Spans of the cluster that have a rate limit.", float64(sample.rateLimits.LimitCount))
	emit(prometheus.CounterValue, "rate_limited_requests_total", "Attempts that a rate limit refused.", float64(sample.rateLimits.RefusedCount))
	emitGauge("retention_policies", "Retention policies, once for each shard that this node leads.", float64(sample.retention.PolicyCount))
	emitGauge("retention_overdue_shards", "Shards that this node leads whose due rows may stay longer than permitted.",
		float64(sample.retention.OverdueShardCount))
	emit(prometheus.CounterValue, "retention_purges_total", "Purges that retention policies made.", float64(sample.retention.PurgeCount))
	emitGauge("seals", "Sealed spans in the shards that this node leads.", float64(sample.sealCount))
	emitGauge("feeds", "Change feeds that this node serves.", float64(status.FeedCount))
	emitGauge("feed_resolved_lag_seconds", "The age of the oldest resolved timestamp of this node's feeds.",
		time.Duration(status.FeedLagNanoseconds).Seconds())
	if repository := sample.backup.Repository; repository != nil {
		ledgerTimestamp := max(hlc.Timestamp(repository.LedgerTimestamp), hlc.Timestamp(sample.backup.AttachedTimestamp))
		emitGauge("backup_age_seconds", "The age of the newest time that can be restored for all keys.",
			sample.backup.GetAge(uint64(sample.now)).Seconds())
		emitGauge("backup_ledger_age_seconds", "The repository has every purge that is older.",
			time.Duration(sample.now-min(sample.now, ledgerTimestamp)).Seconds())
		emitGauge("backup_scheduled", "1 if the backups are continuous.", metrics.ConvertBool(repository.Schedule.GetEverySeconds() > 0))
		emitGauge("backup_stale_spans", "Spans whose backups lag by over 30 s.", float64(len(sample.backup.ListLaggingSpans())))
		emitGauge("backup_failing", "1 while the backups report an error, or after another cluster has taken over their repository.",
			metrics.ConvertBool(sample.backup.IsFenced || sample.backup.Error != ""))
	}
	if credentials := server.config.Credentials; credentials != nil {
		emitGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires, in Unix time.", float64(credentials.GetExpiryTime().Unix()))
	}
	// A watermark of zero gives the time since 1970, so that the alert fires while no erasure is confirmed.
	emitGauge("erasure_lag_seconds", "Data deleted longer ago than this is on no disk of the cluster, except under a legal hold.",
		time.Duration(sample.now-min(sample.now, sample.erasedThrough)).Seconds())
	emitGauge("request_bytes_in_flight", "Admitted client requests that have no response yet.",
		float64(server.Budgets.Requests.GetUsed()+server.Budgets.LargeRequests.GetUsed()))
	emitGauge("unsent_response_bytes", "Rows that were read and wait for their clients.", float64(server.Budgets.Responses.GetUsed()))
	if disk, err := server.Node.Store.Disk.MeasureDisk(); err == nil {
		emitGauge("disk_total_bytes", "Size of the data directory's file system.", float64(disk.TotalBytes))
		emitGauge("disk_available_bytes", "Free space on the data directory's file system.", float64(disk.AvailableBytes))
	}
	stageDuration := prometheus.NewDesc(metrics.NamePrefix+"stage_duration_seconds",
		"Time that a sample of the requests spends in each stage.", []string{"stage"}, nil)
	for stage := range stagetrace.StageCount {
		count, sum, cumulativeCounts := server.Node.Store.GetStages().Histograms[stage].GetCounts()
		output <- prometheus.MustNewConstHistogram(stageDuration, count, sum, cumulativeCounts, stage.String())
	}
	count, sum, cumulativeCounts := server.Node.Store.GetLogSyncDurations().GetCounts()
	output <- prometheus.MustNewConstHistogram(prometheus.NewDesc(metrics.NamePrefix+"log_sync_duration_seconds",
		"Time to write and sync one batch of the log.", nil, nil), count, sum, cumulativeCounts)
	for component, stats := range sample.stats {
		visitNumbers(component, reflect.ValueOf(stats), func(name string, value float64) {
			emit(prometheus.UntypedValue, name, "Internal statistic; it may change between releases.", value)
		})
	}
}

func (server *Server) sampleNode() nodeSample {
	node, ownID := server.Node, server.GetIdentity().NodeID
	sample := nodeSample{status: server.admin.DescribeReplicas(), erasedThrough: server.admin.ExcludeGivenUpPurges(node.Purges.Receipts.GetUnheldWatermark()),
		holdCount: len(node.Purges.Holds.ListHolds()), erasureDeadline: node.Purges.Holds.GetRetention().ErasureDeadline,
		now: server.Clock.GetPhysicalTime(), liveness: node.Liveness.GetStats(), corruptionCount: node.Store.GetStats().CorruptReplicas, stats: server.listStats()}
	sample.backup = node.Backups.GetStatus()
	sample.rateLimits, sample.retention = node.RateLimits.GetStats(), node.Purges.Enforcer.GetStats()
	sample.countOfflineShards, sample.sealCount = node.Directory.PrepareOfflineShardCount(), node.Store.CountSeals()
	for _, replica := range sample.status.Replicas {
		descriptor, leaderID := replica.Route.Shard, identity.NodeID(replica.Route.LeaderNodeId)
		if !replica.IsVerified {
			sample.unverifiedCount++
		}
		if descriptor.FindReplica(ownID).IsVoter() && (leaderID == 0 || !node.Liveness.IsLive(leaderID)) {
			sample.leaderlessCount++
		}
	}
	for _, replica := range node.Store.ListReplicas() {
		if replica.IsLeader && (replica.CountHealthyVoters() < replica.Descriptor.CountVoters() || node.Store.Disk.GetDiskFault() != "") {
			sample.underReplicatedCount++
		}
		isClosed := node.Store.GetClientRefusal(replica.Descriptor.GetShardID()) != ""
		if replica.IsLeader && (isClosed || !replica.HasHealthyQuorum(node.Store.Disk.GetDiskFault() != "")) {
			sample.leaderlessCount++
		}
	}
	for _, missing := range node.Directory.ListMissingReplicas() {
		sample.unverifiedCount++
		leaderID := identity.NodeID(node.Directory.GetRoute(missing.GetShardID()).LeaderNodeId)
		if leaderID == 0 || leaderID == ownID || !node.Liveness.IsLive(leaderID) {
			sample.leaderlessCount++
		}
	}
	return sample
}

func (server *Server) listStats() map[string]any {
	node := server.Node
	return map[string]any{
		"loop": server.Loop.GetStats(), "transport": server.Network.GetStats(), "rpc": node.Endpoint.GetStats(),
		"liveness": node.Liveness.GetStats(), "store": node.Store.GetStats(), "coordinator": node.Coordinator.GetStats(),
		"directory": node.Directory.GetStats(), "purge": node.Purges.GetStats(), "merge": node.Directory.Merges.GetStats(),
		"backup": node.Backups.GetStats(), "feed": node.Feeds.GetStats(), "admission": node.Admission.GetStats(),
	}
}

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)

// visitNumbers visits the numeric fields of a struct and of the structs in it, under their names in
// snake case. Durations and timestamps are in seconds.
func visitNumbers(name string, value reflect.Value, visit func(name string, value float64)) {
	switch {
	case value.Type() == reflect.TypeFor[time.Duration]():
		visit(name+"_seconds", time.Duration(value.Int()).Seconds())
	case value.Type() == reflect.TypeFor[hlc.Timestamp]():
		visit(name+"_seconds", float64(value.Uint())/1e9)
	case value.Kind() == reflect.Bool:
		visit(name, metrics.ConvertBool(value.Bool()))
	case value.CanInt(), value.CanUint(), value.CanFloat():
		visit(name, value.Convert(reflect.TypeFor[float64]()).Float())
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Anonymous {
				visitNumbers(name, fieldValue, visit)
			} else if field.IsExported() {
				visitNumbers(name+"_"+strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}${3}_${2}${4}")), fieldValue, visit)
			}
		}
	}
}
