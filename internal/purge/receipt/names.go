package receipt

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ReadClaim calls done with the claim of name, which is nil if no run holds one. version is zero if the name was never claimed.
func (service *Service) ReadClaim(name string, done func(claim *purgepb.Claim, version uint64, failure *pb.Error)) {
	service.getRow(claimPrefix+name, func(row *pb.Row, failure *pb.Error) {
		claim := new(purgepb.Claim)
		failure = cmp.Or(failure, convertDecodeError(claim.UnmarshalVT(row.GetValue())))
		if claim.Id == nil {
			claim = nil
		}
		done(claim, row.GetTimestamp(), failure)
	})
}

// ReplaceClaim stores claim, and calls done with its version. It fails with PRECONDITION_FAILED unless the stored claim has version.
func (service *Service) ReplaceClaim(name string, claim *purgepb.Claim, version uint64, done func(version uint64, failure *pb.Error)) {
	key := []byte(claimPrefix + name)
	service.options.Coordinator.ServeSystem(&pb.Request{Write: &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: key, Value: shardpb.MustMarshal(claim)}},
		Precondition: &pb.Precondition{Key: key, IfTimestamp: version, IfAbsent: version == 0},
	}}, func(response *pb.Response) { done(response.Write.GetCommitTimestamp(), response.Error) })
}

// FindNamedReceipt is FindReceipt for the purge with name.
func (service *Service) FindNamedReceipt(name string, done func(*shardpb.Receipt, *pb.Error)) {
	service.getRow(namePrefix+name, func(row *pb.Row, failure *pb.Error) {
		if row == nil {
			done(nil, failure)
		} else {
			service.FindReceipt(string(row.Value), done)
		}
	})
}

func (service *Service) getRow(key string, done func(*pb.Row, *pb.Error)) {
	service.options.Coordinator.ServeSystem(&pb.Request{Get: &pb.GetRequest{Key: []byte(key)}}, func(response *pb.Response) {
		done(response.Get.GetRow(), response.Error)
	})
}
