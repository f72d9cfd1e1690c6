package hold

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Load jobs are part of the GC policy. No answer depends on one: a job that ends early, or that a shard logs late, only
// makes a load stop for its missing history. So a job needs no pending state, and wall clocks may expire it.

// maxLoadJobBytes keeps the rest of the policy for holds.
const maxLoadJobBytes = directory.MaxSettingBytes / 4

// LoadJobOwner is the caller of CreateLoadJob.
type LoadJobOwner struct {
	Principal string
	// MayHold is set if the caller has the hold permission on the span. Otherwise the job ends within the erasure deadline of its as_of.
	MayHold bool
	// HasQuota is set unless the caller is an administrator.
	HasQuota bool
}

// ListLoadJobs calls done with the current jobs, by name. They are immutable.
func (manager *Manager) ListLoadJobs(done func([]*pb.LoadJob, *pb.Error)) {
	manager.options.Directory.SyncSetting(policySettingName, func(failure *pb.Error) { done(manager.policy.GetLoadJobs(), failure) })
}

// CreateLoadJob creates or renews the job of a valid request. After an error other than a refusal, the job may exist.
func (manager *Manager) CreateLoadJob(request *pb.CreateLoadJobRequest, owner LoadJobOwner, done func(*pb.LoadJob, *pb.Error)) {
	coordinator := manager.options.Coordinator
	cutoff := &pb.GetTimestampRequest{Spans: []*pb.Span{request.Span}, CutoffTimeoutNanoseconds: uint64(firstPolicyTimeout)}
	coordinator.Serve(&pb.Request{GetTimestamp: cutoff}, func(response *pb.Response) {
		if response.Error != nil {
			done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "read the time of the job's span: %s", response.Error.Message))
			return
		}
		putJob := func(policy *shardpb.GCPolicy) *pb.Error {
			return manager.putLoadJob(policy, request, owner, hlc.Timestamp(response.GetTimestamp.Timestamp))
		}
		caller := newLoadJobCaller(owner.Principal, request.Name, request.Fence)
		caller.change.BarrierObject = describeHoldBarrier(owner.Principal)
		manager.updatePolicy(caller, putJob, func(failure *pb.Error) {
			index, isFound := findLoadJob(manager.policy, request.Name)
			switch {
			case failure != nil:
				done(nil, failure)
			case !isFound || !isSameLoadJob(manager.policy.LoadJobs[index], request):
				done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the load job %q ended while it was being created", request.Name))
			default:
				job := manager.policy.LoadJobs[index]
				coordinator.LogGCPolicy(job.Span.GetKeySpan(), manager.shardPolicy, func(_ hlc.Timestamp, failure *pb.Error) {
					done(job, failure)
				})
			}
		})
	})
}

// putLoadJob adds or renews the job of request. cutoff is a default cutoff of its span.
func (manager *Manager) putLoadJob(policy *shardpb.GCPolicy, request *pb.CreateLoadJobRequest, owner LoadJobOwner,
	cutoff hlc.Timestamp,
) *pb.Error {
	const denied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	now := manager.options.Clock.GetPhysicalTime()
	if limit := max(cutoff, now).Add(manager.options.Clock.GetMaxOffset()); hlc.Timestamp(request.AsOf) > limit {
		return pb.NewInvalidError("as_of %d is in the future: the limit is %d", request.AsOf, limit)
	}
	index, isFound := findLoadJob(policy, request.Name)
	if !isFound {
		policy.LoadJobs = slices.Insert(policy.LoadJobs, index, &pb.LoadJob{
			Name: request.Name, Span: request.Span, AsOf: cmp.Or(request.AsOf, uint64(cutoff)), Principal: owner.Principal,
		})
	}
	job := policy.LoadJobs[index]
	expiration := now.Add(request.GetDuration())
	switch deadline := policy.GetErasureDeadline(); {
	case !isSameLoadJob(job, request):
		return pb.NewInvalidError("a load job named %q exists with another span or as-of time", request.Name)
	case owner.MayHold:
	case job.Principal != owner.Principal:
		return pb.NewError(denied, "the load job %q belongs to another user", request.Name)
	case request.DurationSeconds != 0 && request.GetDuration() > deadline, hlc.Timestamp(job.AsOf).Add(deadline) <= now:
		return pb.NewError(denied, "user %q has no hold permission on the span, so a load job must end within %s of its as-of time",
			owner.Principal, deadline)
	default:
		expiration = min(expiration, hlc.Timestamp(job.AsOf).Add(deadline))
	}
	if request.DurationSeconds == 0 { // Only an explicit duration shortens a job.
		expiration = max(expiration, hlc.Timestamp(job.ExpirationTimestamp))
	}
	job.ExpirationTimestamp = uint64(expiration)
	if isFound {
		return nil
	}
	return checkLoadJobQuota(policy, owner)
}

// checkLoadJobQuota decides whether policy may keep the job that owner has just added. A tenant's jobs take at most as much as
// remains free.
func checkLoadJobQuota(policy *shardpb.GCPolicy, owner LoadJobOwner) *pb.Error {
	ownedBytes, freeBytes := 0, maxLoadJobBytes
	for _, job := range policy.LoadJobs {
		freeBytes -= job.SizeVT()
		if owner.HasQuota && job.Principal == owner.Principal {
			ownedBytes += job.SizeVT()
		}
	}
	freeBytes = min(freeBytes, maxTenantPolicyBytes-computeMaxPolicyBytes(policy))
	if ownedBytes > freeBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "%d load jobs would exceed the quota of user %q by %d bytes; end some",
			len(policy.LoadJobs), owner.Principal, ownedBytes-freeBytes)
	}
	return nil
}

// EndLoadJob ends a job for principal if authorize permits it, and calls done with that job, or with nil if there is none.
// If an earlier attempt has ended it, the job has only its name. The shards follow within seconds.
func (manager *Manager) EndLoadJob(request *pb.EndLoadJobRequest, principal string, authorize func(*pb.LoadJob) *pb.Error,
	done func(*pb.LoadJob, *pb.Error),
) {
	ended := &pb.LoadJob{Name: request.Name}
	manager.removeFromPolicy(newLoadJobCaller(principal, request.Name, request.Fence), func(policy *shardpb.GCPolicy) (bool, *pb.Error) {
		index, isFound := findLoadJob(policy, request.Name)
		if !isFound {
			return false, nil
		}
		ended = policy.LoadJobs[index]
		policy.LoadJobs = slices.Delete(policy.LoadJobs, index, index+1)
		return true, authorize(ended)
	}, func(isFound bool, failure *pb.Error) {
		if !isFound {
			ended = nil
		}
		done(ended, failure)
	})
}

// isLoadJobExpired is also true for an expiration that only a wrong clock can have set.
func (manager *Manager) isLoadJobExpired(job *pb.LoadJob) bool {
	clusterTime, wallTime := manager.options.Clock.GetPhysicalTime(), hlc.FromTime(manager.options.Loop.GetWallTime())
	expiration := hlc.Timestamp(job.ExpirationTimestamp)
	return expiration <= min(clusterTime, wallTime) || expiration > max(clusterTime, wallTime).Add(2*pb.MaxLoadJobDuration)
}

// expireLoadJobs makes the directory's leader remove the expired jobs.
func (manager *Manager) expireLoadJobs() {
	if !slices.ContainsFunc(manager.policy.GetLoadJobs(), manager.isLoadJobExpired) {
		return
	}
	manager.holds.runExclusively(holdTask{kind: taskUpdate}, func(done func(*pb.Error)) {
		manager.updatePolicy(policyCaller{}, func(policy *shardpb.GCPolicy) *pb.Error {
			policy.LoadJobs = slices.DeleteFunc(policy.LoadJobs, manager.isLoadJobExpired)
			return nil
		}, done)
	})
}

func findLoadJob(policy *shardpb.GCPolicy, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(policy.GetLoadJobs(), name, func(job *pb.LoadJob, name string) int {
		return strings.Compare(job.Name, name)
	})
}

func isSameLoadJob(job *pb.LoadJob, request *pb.CreateLoadJobRequest) bool {
	return job.Span.GetKeySpan().Equal(request.Span.GetKeySpan()) && (request.AsOf == 0 || request.AsOf == job.AsOf)
}

func newLoadJobCaller(principal, name string, fence *pb.Fence) policyCaller {
	return policyCaller{principal, &directory.Change{Fence: fence, Object: fmt.Sprintf("the load job %.200q", name)}}
}
