// Package named runs the purges that have a name. A name commits at most once, and every rerun keeps its first run's cutoff.
package named

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// Names stores the claim and the receipt of each name. receipt.Service documents the methods.
type Names interface {
	ReadClaim(name string, done func(claim *purgepb.Claim, version uint64, failure *pb.Error))
	ReplaceClaim(name string, claim *purgepb.Claim, version uint64, done func(version uint64, failure *pb.Error))
	FindNamedReceipt(name string, done func(*shardpb.Receipt, *pb.Error))
	FindKeyCutoff(key []byte, after, through hlc.Timestamp, done func(cutoff hlc.Timestamp, hasOmitted bool, failure *pb.Error))
	ReadExpiryBound(done func(hlc.Timestamp, *pb.Error))
	IsGivenUp(receipt *shardpb.Receipt, done func(bool, *pb.Error))
}

// Options configures a Service.
type Options struct {
	Names       Names
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	RequestIDs  requestid.Source
	// Backups is set by SetBackups.
	Backups Backups
	// FindCutoff returns a default cutoff of spans, or a retryable failure.
	FindCutoff func(spans []*pb.Span, done func(uint64, *pb.Error))
	// ValidatePurge checks a write that has no result yet at cutoff, and changes nothing.
	ValidatePurge func(write *pb.WriteRequest, cutoff uint64, done func(*pb.Error))
	// SendPurge sends a validated write to its home shard.
	SendPurge func(*pb.WriteRequest, store.Responder)
}

// Service runs the named purges that its node receives. It belongs to the node's loop.
type Service struct {
	options Options
	// hasCommitted is set once a run through this node has committed. No restore starts in a cluster that has been written to.
	hasCommitted bool
}

// NewService returns a service.
func NewService(options Options) *Service { return &Service{options: options} }

// ServeWrite answers one step of a run.
func (service *Service) ServeWrite(write *pb.WriteRequest, respond store.Responder) {
	named := service.newNamedWrite(write, func(response *pb.Response) {
		service.hasCommitted = service.hasCommitted || response.Write.GetCommitTimestamp() != 0
		respond(response)
	})
	service.confirmNoRestore(named, named.runAttempt)
}

// PreviewWrite changes nothing. It responds if a run of write would write nothing, and otherwise calls done with its cutoff.
func (service *Service) PreviewWrite(write *pb.WriteRequest, respond store.Responder, done func(*pb.CheckPurgeResponse)) {
	named := service.newNamedWrite(write, respond)
	service.confirmNoRestore(named, func() { named.previewRun(done) })
}

// RequireClaim refuses a named write that is not one of the steps of a run. A node cannot tell whether its refusal of such a
// write has arrived, and so whether the name must keep the cutoff.
func RequireClaim(write *pb.WriteRequest) *pb.Error {
	switch options := write.Purge; {
	case options.GetName() == "":
	case !options.Seal && !options.ClaimsOnly && !options.KeepsClaim:
		return pb.NewInvalidError("purge.name is %q, but neither purge.claims_only nor purge.keeps_claim is set; "+
			"upgrade the client, or claim the name before the write", options.Name)
	case options.RunId == 0:
		return pb.NewInvalidError("purge.name is %q, but purge.run_id is 0; upgrade the client, or give each run a random ID", options.Name)
	}
	return nil
}
