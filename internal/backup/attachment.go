package backup

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	daySeconds                                              = 24 * 60 * 60
	defaultEverySeconds, defaultKeepSeconds, maxKeepSeconds = 7 * daySeconds, 30 * daySeconds, 50 * 365 * daySeconds
	probeTimeout                                            = 3 * time.Second
)

// parseURL accepts the attached URL as it is, because an earlier release may have had other rules.
func (service *Service) parseURL(text string) (string, error) {
	if attached := service.attachment.GetStatus().GetRepository(); attached != nil && attached.Url == text {
		return text, nil
	}
	parsed, err := objectstore.ParseURL(text)
	if err != nil {
		return "", pb.NewInvalidError("%v", err)
	}
	return parsed.String(), nil
}

func newFencedChange(fence *pb.Fence) *directory.Change {
	return &directory.Change{Fence: fence, Object: "the backup repository"}
}

// GetStatus returns the node's copy of the status.
func (service *Service) GetStatus() *pb.BackupStatus {
	status := cmp.Or(proto.CloneOf(service.attachment.GetStatus()), new(pb.BackupStatus))
	status.Restore = service.restore.GetRestore()
	return status
}

// ReadStatus returns a status that was current after the call began.
func (service *Service) ReadStatus(done func(*pb.BackupStatus, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.BackupStatus, error) {
		err := task.syncSettings()
		return task.GetStatus(), err
	})
}

// syncSettings reads the restore first, because a take-over attaches the repository before it ends.
func (task *task) syncSettings() error {
	err := task.syncSetting(restoreSetting)
	if err != nil {
		return err
	}
	return task.syncSetting(attachmentSetting)
}

// beginChange reads the settings, and returns the canonical form of a URL.
func (task *task) beginChange(text string) (url string, err error) {
	url, err = task.parseURL(text)
	if err == nil {
		err = task.syncSettings()
	}
	return url, err
}

// CreateBackup requests a base that has every write that was acknowledged before the call.
func (service *Service) CreateBackup(request *pb.ChangeBackupsRequest, done func(*pb.BackupStatus, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.BackupStatus, error) {
		return task.attachRepository(request, task.findHighestTimestamp, func(attachment *backuppb.Attachment, latest uint64) *pb.Error {
			attachment.Status.RequestedTimestamp = max(attachment.Status.RequestedTimestamp, latest)
			return nil
		})
	})
}

// ScheduleBackups starts or changes the schedule.
func (service *Service) ScheduleBackups(request *pb.ChangeBackupsRequest, done func(*pb.BackupStatus, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.BackupStatus, error) {
		return task.attachRepository(request, task.findScheduleStart, func(attachment *backuppb.Attachment, latest uint64) *pb.Error {
			schedule := attachment.Status.Repository.Schedule
			isNew := attachment.Status.RequestedTimestamp == 0
			if schedule.EverySeconds == 0 {
				attachment.ChangeStartTimestamp, attachment.Status.RequestedTimestamp = latest, max(attachment.Status.RequestedTimestamp, latest)
			}
			previousKeep := schedule.KeepSeconds
			if failure := changeSchedule(schedule, request.Schedule); failure != nil || isNew {
				return failure
			}
			return task.checkShorterKeep(attachment.Status, previousKeep)
		})
	})
}

// findHighestTimestamp returns a timestamp at or above every acknowledged write. It needs every shard.
func (task *task) findHighestTimestamp() (hlc.Timestamp, error) {
	return awaitResult(task, func(done func(hlc.Timestamp, *pb.Error)) { task.Coordinator.FindHighestTimestamp(keyspan.Span{}, done) })
}

// findScheduleStart returns a timestamp at or above every acknowledged write of the shards that answer. The change files have the later writes of any other.
func (task *task) findScheduleStart() (hlc.Timestamp, error) {
	var highest hlc.Timestamp
	for _, surveyed := range task.surveyShards(1) {
		highest = max(highest, hlc.Timestamp(surveyed.Survey.GetHighestTimestamp()))
	}
	if !task.Clock.HasReference() {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has not compared its clock with those of its peers")
	}
	return max(highest, task.Clock.GetPhysicalTime()), nil
}

func changeSchedule(schedule, change *pb.BackupSchedule) *pb.Error {
	keep := cmp.Or(change.GetKeepSeconds(), schedule.KeepSeconds)
	every := cmp.Or(change.GetEverySeconds(), min(cmp.Or(schedule.EverySeconds, defaultEverySeconds), keep/2))
	switch {
	case keep < 2 || keep > maxKeepSeconds:
		return pb.NewInvalidError("keep_seconds is %d, expected 2 to %d", keep, maxKeepSeconds)
	case every > keep/2:
		return pb.NewInvalidError("every_seconds is %d, expected at most half of keep_seconds, %d", every, keep)
	}
	schedule.EverySeconds, schedule.KeepSeconds = every, keep
	return nil
}

// checkShorterKeep refuses to shorten keep_seconds unless every key's newest base still has half of it, as under any schedule,
// in which to be replaced. status has the new value.
func (service *Service) checkShorterKeep(status *pb.BackupStatus, previousKeepSeconds uint64) *pb.Error {
	keepSeconds, restore := status.Repository.Schedule.KeepSeconds, service.restore.GetRestore()
	// A first base is no older than the attachment, but those of a previous writer are.
	hasOnlyOlderBases := status.BaseTimestamp == 0 && restore.GetTakeOver() && restore.Source.Url == status.Repository.Url
	base := hlc.Timestamp(cmp.Or(status.BaseTimestamp, status.AttachedTimestamp))
	age := service.Clock.GetPhysicalTime().ToTime().Sub(base.ToTime())
	hasExpired := status.BaseTimestamp != 0 && status.Repository.BaseFileBytes == 0 &&
		base < service.getAgeCutoff(time.Duration(previousKeepSeconds)*time.Second)
	switch {
	case keepSeconds >= previousKeepSeconds || hasExpired:
	case hasOnlyOlderBases:
		return pb.NewInvalidError("keep_seconds of %d could delete the previous writer's bases before they are replaced; "+
			"run 'tidemark backup create' first", keepSeconds)
	case base < service.getAgeCutoff(time.Duration(keepSeconds)*time.Second/2):
		return pb.NewInvalidError("keep_seconds of %d could delete the last base of a span before it is replaced: that is up to %.0f s old, "+
			"expected at most half of keep_seconds; run 'tidemark backup create' first", keepSeconds, age.Seconds())
	}
	return nil
}

// attachRepository makes the request's repository the cluster's, unless it is already, and applies change with the result of findLatest.
func (task *task) attachRepository(request *pb.ChangeBackupsRequest, findLatest func() (hlc.Timestamp, error),
	change func(_ *backuppb.Attachment, latest uint64) *pb.Error,
) (*pb.BackupStatus, error) {
	url, err := task.beginChange(request.Url)
	if err != nil {
		return nil, err
	} else if task.IsRestoring() {
		return nil, pb.NewInvalidError("the cluster takes no backup until its restore is complete")
	}
	latest, err := findLatest()
	var created *backuppb.Attachment
	if err == nil && task.attachment == nil {
		created, err = task.initializeRepository(url)
	}
	if err != nil {
		return nil, err
	}
	err = updateSetting(task, attachmentSetting, newFencedChange(request.Fence), func(attachment *backuppb.Attachment) *pb.Error {
		switch attachedURL := attachment.Status.GetRepository().GetUrl(); {
		case attachment.Id == 0 && created == nil:
			return pb.NewInvalidError("%s was detached during the call", url)
		case attachment.Id == 0:
			proto.Merge(attachment, created)
		case attachedURL != url:
			return pb.NewInvalidError("the cluster writes to %s, and has one repository; detach that first", attachedURL)
		case attachment.Status.IsFenced:
			return pb.NewInvalidError("another cluster has taken over %s; detach it, and use a new repository", url)
		}
		return change(attachment, uint64(latest))
	})
	return task.GetStatus(), err
}

// initializeRepository checks that the repository is new, and that the cluster can write to it.
func (task *task) initializeRepository(url string) (*backuppb.Attachment, error) {
	objects, err := task.openStore(url)
	if err == nil && task.Tuning.Keys != nil {
		err = task.checkEncryptionVersion()
	}
	if err != nil {
		return nil, err
	}
	var ledger *repository.Ledger
	marker := &backuppb.Marker{RepositoryId: task.Random.Uint64() | 1, FirstWriterClusterId: uint64(task.ClusterID)}
	err = task.runBlocking(func() error {
		opened, err := repository.Initialize(objects, task.Tuning.Keys, marker)
		if err == nil {
			ledger, err = opened.LoadLedger()
		}
		return err
	})
	err = cmp.Or(addURL(url, err), task.syncSetting(attachmentSetting))
	switch {
	case err != nil || task.attachment != nil: // Another attempt of the call may have attached it.
		return nil, err
	case !task.ownsLedger(ledger):
		return nil, pb.NewInvalidError("%s belongs to cluster %d, not to %d; only a restore with --take-over changes its writer",
			url, ledger.State.Summary.WriterClusterId, task.ClusterID)
	case ledger.State.Sequence > 0:
		return nil, pb.NewInvalidError("%s was detached, so its ledger may lack purges; use a new repository", url)
	}
	return task.newAttachment(url, ledger), task.probeNodes(&backuppb.WorkRequest{Url: url, RepositoryId: ledger.GetID(), IsNewRepository: true})
}

// ownsLedger reports whether the writer of ledger is this cluster or a predecessor.
func (service *Service) ownsLedger(ledger *repository.Ledger) bool {
	writerID := ledger.State.Summary.WriterClusterId
	return writerID == uint64(service.ClusterID) || len(service.listPlansSince(writerID)) > 0
}

func (service *Service) newAttachment(url string, ledger *repository.Ledger) *backuppb.Attachment {
	summary := ledger.State.Summary
	described := &pb.Repository{
		Url: url, WriterClusterId: uint64(service.ClusterID), LedgerTimestamp: summary.LedgerTimestamp, IsEncrypted: ledger.IsEncrypted(),
		Schedule: cmp.Or(summary.Schedule, &pb.BackupSchedule{KeepSeconds: defaultKeepSeconds}),
	}
	status := &pb.BackupStatus{Repository: described, AttachedTimestamp: uint64(service.Clock.GetPhysicalTime())}
	return &backuppb.Attachment{Id: service.Random.Uint64() | 1, RepositoryId: ledger.GetID(), Sequence: ledger.State.Sequence, Status: status}
}

// probeNodes fails if a node that answers finds no repository, or another one, at the URL of request.
func (task *task) probeNodes(request *backuppb.WorkRequest) error {
	nodes := task.listActiveNodes()
	var refusal error
	remainingCount := len(nodes)
	for _, node := range nodes {
		workMethod.Call(task.Endpoint, node, request, probeTimeout, func(response *backuppb.WorkResponse, _ error) {
			remainingCount--
			if code := response.GetError().GetCode(); code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT ||
				code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
				refusal = fmt.Errorf("every node must see the same repository, but node %d does not: %w", node, response.Error)
			}
		})
	}
	for remainingCount > 0 {
		task.sleep(task.getPollInterval() / 10)
	}
	return refusal
}
