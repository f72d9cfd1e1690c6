package receipt

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// publishInterval is the pause after a round, in which the next round's receipts accumulate.
	publishInterval = 20 * time.Millisecond
	retryInterval   = time.Second
	// maxWriteBytes ends a round, and divides a larger receipt into several writes.
	maxWriteBytes = 256 << 10
)

// publisher moves receipts from the shards that the node leads to the system shards, one round at a
// time. A shard releases a receipt only after it is stored there, so a new leader may write
// the same rows again, but none is lost.
type publisher struct {
	service *Service
	shards  map[identity.ShardID]*unpublished
	// lastShardID is where the previous round ended.
	lastShardID identity.ShardID
	isRunning   bool
	// hasUncheckedMark is set once uncheckedThroughKey is known to exist.
	hasUncheckedMark bool
}

type unpublished struct {
	receipts []*shardpb.Receipt
	// storedThrough is the log timestamp of the last receipt that is stored.
	storedThrough  uint64
	clusterVersion uint32
}

func (publisher *publisher) observeState(shardID identity.ShardID, state *shard.State) {
	if len(state.Receipts) == 0 {
		publisher.forgetShard(shardID)
		return
	}
	if publisher.shards[shardID] == nil {
		publisher.shards[shardID] = new(unpublished)
	}
	publisher.shards[shardID].receipts, publisher.shards[shardID].clusterVersion = state.Receipts, state.ClusterVersion
	if !publisher.isRunning {
		publisher.isRunning = true
		publisher.service.options.Loop.Post(publisher.runRound)
	}
}

func (publisher *publisher) forgetShard(shardID identity.ShardID) { delete(publisher.shards, shardID) }

func (publisher *publisher) runRound() {
	shardIDs := slices.Sorted(maps.Keys(publisher.shards))
	if publisher.isRunning = len(shardIDs) > 0; !publisher.isRunning {
		return
	}
	first, _ := slices.BinarySearch(shardIDs, publisher.lastShardID+1)
	var receipts []*shardpb.Receipt
	var onStored []func()
	roundBytes := 0
	for _, shardID := range slices.Concat(shardIDs[first:], shardIDs[:first]) {
		if roundBytes >= maxWriteBytes {
			break
		}
		source := publisher.shards[shardID]
		publisher.lastShardID = shardID
		start := sort.Search(len(source.receipts), func(index int) bool {
			return source.receipts[index].GetLogTimestamp() > source.storedThrough
		})
		end := start
		for ; end < len(source.receipts) && roundBytes < maxWriteBytes; end++ {
			receipts = append(receipts, source.receipts[end])
			roundBytes += 3 * source.receipts[end].SizeVT()
		}
		through := source.receipts[end-1].GetLogTimestamp()
		onStored = append(onStored, func() {
			publisher.service.stats.PublishedReceiptCount += uint64(end - start)
			source.storedThrough = through
			// If this fails, the receipts stay in the state, and the next round proposes it again.
			release := &shardpb.Command_ReleaseReceipts{ReleaseReceipts: &shardpb.ReleaseReceipts{ThroughCommitTimestamp: through}}
			// The frozen source of a merge can be below the baseline's version.
			if plans := publisher.service.options.Directory.GetRecoveries(); len(plans) > 0 && version.NamedRuns.IsEnabled(source.clusterVersion) {
				release.ReleaseReceipts.RecoveryTimestamp = plans[len(plans)-1].StartTimestamp
			}
			publisher.service.options.Store.Propose(shardID, &shardpb.Command{Kind: release}, func(shard.Result) {})
		})
	}
	publisher.writeReceipts(receipts, func(failure *pb.Error) {
		options := &publisher.service.options
		if failure != nil {
			options.Logger.Warn("receipts wait for the system shards", "error", failure)
			options.Loop.Schedule(retryInterval, publisher.runRound)
			return
		}
		for _, release := range onStored {
			release()
		}
		delay := publishInterval
		if len(receipts) == 0 {
			delay *= 5
		}
		options.Loop.Schedule(delay, publisher.runRound)
	})
}

// writeReceipts stores the rows of receipts, and writes their claims again. Rows expire by their
// timestamps, and a claim has to last as long as its receipt.
func (publisher *publisher) writeReceipts(receipts []*shardpb.Receipt, done func(*pb.Error)) {
	publisher.service.getNameValues(ClaimRow, receipts, func(claims map[string][]byte, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		var rows []*pb.Mutation
		for _, receipt := range receipts {
			rows = append(rows, makeReceiptRows(receipt)...)
			// The ID and cutoff in the claim of a committed write never change, so this needs no precondition.
			claim := new(purgepb.Claim)
			if claim.UnmarshalVT(claims[receipt.Name]) == nil && claim.Id != nil && requestid.IsSame(claim.Id, receipt.Id) {
				claim.RemoveValueHash(receipt) // Otherwise this write could undo that of valueHashRemoval.
				rows = append(rows, &pb.Mutation{Key: ClaimRow.MakeKey(receipt.Name), Value: shardpb.MustMarshal(claim)})
			}
		}
		publisher.writeRows(rows, done)
	})
}

// isNameRow reports whether row is a name or a claim, which shares the write of the receipt before it.
func isNameRow(row *pb.Mutation) bool {
	return bytes.HasPrefix(row.Key, []byte(namePrefix))
}

// writeRows stores rows in order. Of two rows with one key in the same write, it keeps the first.
func (publisher *publisher) writeRows(rows []*pb.Mutation, done func(*pb.Error)) {
	if len(rows) == 0 {
		done(nil)
		return
	}
	if !publisher.hasUncheckedMark {
		publisher.service.markUncheckedReceipts(func(failure *pb.Error) {
			if publisher.hasUncheckedMark = failure == nil; failure != nil {
				done(failure)
			} else {
				publisher.writeRows(rows, done)
			}
		})
		return
	}
	write, isAdded := new(pb.WriteRequest), map[string]bool{}
	for writeBytes := 0; len(rows) > 0 && (writeBytes < 4*maxWriteBytes || isNameRow(rows[0])); rows = rows[1:] {
		if key := string(rows[0].Key); !isAdded[key] {
			isAdded[key], write.Mutations, writeBytes = true, append(write.Mutations, rows[0]), writeBytes+rows[0].SizeVT()
		}
	}
	publisher.service.serve(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error != nil {
			done(response.Error)
		} else {
			publisher.writeRows(append(rows, makeEarlyRows(write.Mutations, hlc.Timestamp(response.Write.CommitTimestamp))...), done)
		}
	})
}
