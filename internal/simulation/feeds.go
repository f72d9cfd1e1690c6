package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/hlc"
)

const consumerRetryDelay, consumerSilenceTimeout = 100 * time.Millisecond, 6 * time.Second

// One seed in feedSeedDivisor has consumers.
const feedSeedDivisor = 7

// consumer keeps a copy of a span from its feed. It is sometimes slow, and sometimes crashes and resumes on another node.
// The checker takes the copy at each resolved timestamp for a scan.
type consumer struct {
	cluster *cluster
	span    *pb.Span
	rows    *checker.FeedCopy
	// reader reads the keys of some changes in a session.
	reader *client
	// resolved is the timestamp of rows.
	resolved uint64
	// clusterID is the cluster that has resolved it, or zero.
	clusterID uint64
	// expiredStart is the timestamp of the last copy that fell below the GC threshold.
	expiredStart uint64
	// streamCount identifies the current stream.
	streamCount int
	isStopped   bool
}

func (cluster *cluster) startConsumers() (consumers []*consumer) {
	for range drawElement(cluster.random, 1, 1, 2, 12) {
		consumers = append(consumers, cluster.startConsumer(cluster.drawSpan()))
	}
	return consumers
}

func (cluster *cluster) startConsumer(span *pb.Span) *consumer {
	started := &consumer{cluster: cluster, span: span}
	started.scanSpan()
	return started
}

// stopConsumers requires that each consumer reaches every timestamp that a client has seen.
func (cluster *cluster) stopConsumers(consumers ...*consumer) {
	if len(consumers) > 0 && cluster.successor.plan != nil { // A recovery can lose the cluster version.
		cluster.checkUpgrade()
	}
	var expected uint64
	for _, write := range cluster.history.acknowledged {
		expected = max(expected, write.Commit)
	}
	// The timestamp of an idle shard follows the clocks, which another shard may be ahead of.
	for _, machine := range cluster.listRunning() {
		expected = min(expected, uint64(hlc.FromTime(cluster.world.GetWallTime().Add(machine.clockOffset))))
	}
	// There, a scan and the start of its feed can outlast the history, and BELOW_GC_THRESHOLD is the right answer.
	isHistoryTooShort := cluster.isSlow && cluster.historyDuration < time.Second
	for _, consumer := range consumers {
		cluster.requireProgress(func() error {
			if consumer.resolved < expected && (!isHistoryTooShort || consumer.expiredStart < expected) {
				return fmt.Errorf("the feed of %v has resolved %d, expected %d", consumer.span, consumer.resolved, expected)
			}
			return nil
		})
		consumer.isStopped = true
	}
}

func (consumer *consumer) scanSpan() {
	cluster := consumer.cluster
	if consumer.isStopped {
		return
	}
	scannedClusterID := cmp.Or(cluster.successor.plan.GetSuccessorId(), clusterID)
	cluster.newClient(false, servingTimeout).runRead(&pb.Request{Scan: &pb.ScanRequest{Span: consumer.span}}, func(failure *pb.Error) {
		if failure != nil {
			cluster.world.Schedule(10*consumerRetryDelay, consumer.scanSpan)
			return
		}
		consumer.rows = checker.NewFeedCopy(cluster.history.joinCounters(cluster.history.reads[len(cluster.history.reads)-1]))
		consumer.clusterID, consumer.reader = scannedClusterID, cluster.newClient(true, time.Second)
		consumer.reader.followSuccessor()
		consumer.reader.startSession()
		consumer.openStream()
	})
}

func (consumer *consumer) openStream() {
	cluster, running, stream := consumer.cluster, consumer.cluster.listRunning(), consumer.streamCount
	running = slices.DeleteFunc(running, func(machine *machine) bool { return !machine.isInCluster() })
	endStream := func(failure *pb.Error) {
		if stream != consumer.streamCount {
			return
		}
		consumer.streamCount++
		cluster.countOutcome("feed", failure)
		cluster.printEvent("feed of %v ends at %d: %v", consumer.span, consumer.resolved, failure)
		if failure.GetCode() == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD {
			consumer.expiredStart = consumer.rows.Restart()
			if consumer.expiredStart >= failure.Timestamp {
				cluster.reportFailure("a feed that has resolved %d was refused: %v", consumer.expiredStart, failure)
			}
			cluster.world.Schedule(consumerRetryDelay, consumer.scanSpan)
		} else if failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			cluster.world.Schedule(consumerRetryDelay, consumer.scanSpan)
		} else if !consumer.isStopped {
			cluster.world.Schedule(consumerRetryDelay, consumer.openStream)
		}
	}
	if len(running) == 0 {
		endStream(nil)
		return
	}
	gateway := drawElement(cluster.random, running...)
	gateway.onStop = append(gateway.onStop, func() { endStream(nil) })
	server, request := gateway.node, &pb.WatchRequest{Span: consumer.span, FromTimestamp: consumer.rows.Restart(), ClusterId: consumer.clusterID}
	silence := cluster.world.Schedule(consumerSilenceTimeout, func() { endStream(nil) })
	server.Loop.Post(func() {
		var started *feed.Feed
		started = server.Feeds.StartFeed("", request, feed.Consumer{OnEnd: endStream, Send: func(response feed.Response, done func()) {
			silence.Cancel()
			if stream != consumer.streamCount {
				started.Cancel()
				return
			}
			silence = cluster.world.Schedule(consumerSilenceTimeout, func() { endStream(nil) })
			if err := consumer.applyResponse(response); err != nil {
				cluster.reportFailure("feed of %v: %v", consumer.span, err)
			}
			switch draw := cluster.random.IntN(30); {
			case draw == 0 || consumer.isStopped:
				started.Cancel()
				endStream(nil)
			case draw == 1:
				server.Loop.Schedule(drawDuration(cluster.random, time.Millisecond, time.Second), done)
			default:
				done()
			}
		}})
	})
}

func (consumer *consumer) applyResponse(sent feed.Response) error {
	response := sent.Trailer
	err := response.UnmarshalVT(slices.Concat(sent.EncodedChanges...))
	for _, change := range response.Changes {
		converted := checker.Change{Timestamp: change.Timestamp, Origin: change.Origin, Cutoff: change.Cutoff}
		hash := convertRow(&pb.Row{Value: change.Value, Timestamp: change.Origin}).Value
		if isCounterKey(change.Key) {
			consumer.cluster.history.counterValues[hash] = change.Value
		}
		converted.Mutation = checker.Mutation{Key: string(change.Key), Value: hash, IsDelete: change.Delete}
		if change.Span != nil {
			converted.Span = convertSpan(change.Span)
		}
		err = cmp.Or(err, consumer.rows.AddChange(converted))
		if consumer.reader.session.token.GetClusterID() == consumer.clusterID {
			consumer.reader.observeChange(change)
		}
	}
	if cluster := consumer.cluster; response.ResolvedTimestamp != 0 {
		err = cmp.Or(err, consumer.rows.ApplyChanges(response.ResolvedTimestamp))
		read := consumer.rows.MakeRead()
		cluster.history.separateCounters(&read)
		consumer.resolved, read.StartTime, read.EndTime = read.Timestamp, cluster.getTime(), cluster.getTime()
		cluster.history.reads = append(cluster.history.reads, read)
		cluster.counts["checked: resolved timestamps"]++
	}
	return err
}
