// Package backup writes a cluster's ledger and rows to a repository, and restores them. journal/backups.md has the design.
//
// Two settings of the directory hold what the cluster should do. The directory's leader carries that out, and gives the
// files to all nodes. A deposed leader may continue for any time, so each of its steps is conditional or harmless.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	attachmentSetting, restoreSetting = catalog.BackupSetting, "restore"

	// DefaultBytesPerSecond is the default of Tuning.BytesPerSecond.
	DefaultBytesPerSecond = 128 << 20

	// DefaultLedgerInterval is the default of Tuning.LedgerInterval.
	DefaultLedgerInterval = 2 * time.Second
	// WriterPauseIntervalCount is the number of ledger intervals within which a running writer changes its repository.
	WriterPauseIntervalCount = idleRoundCount + 2

	filePageCount, runFileCount = 16, 16
)

// Tuning holds a node's parameters. A zero field takes its default, and only simulations set any but the first.
type Tuning struct {
	// BytesPerSecond limits how fast the node reads versions for a backup.
	BytesPerSecond int64
	// PageBytes is the size of the keys and values in a piece of a base, and in a command of a restore.
	// A file of a base has filePageCount pieces, and a run has at most runFileCount files.
	PageBytes int
	// LedgerInterval separates the rounds of the ledger, and CheckpointInterval is the number of segments between checkpoints.
	LedgerInterval     time.Duration
	CheckpointInterval uint64
	// WorkTimeout limits one request for work on files.
	WorkTimeout time.Duration
	OpenStore   func(ctx context.Context, url string) (objectstore.Store, error)
	// Keys encrypt a new repository, unless they are nil.
	Keys *objectstore.Keyring
}

// Options configures a Service.
type Options struct {
	ClusterID identity.ClusterID
	Tuning    Tuning

	Loop         env.Loop
	Executor     env.Executor
	Clock        *hlc.Clock
	Endpoint     *rpc.Endpoint
	Store        *store.Store
	Coordinator  *coordinator.Coordinator
	Directory    *directory.Directory
	Purges       *purge.Service
	Access       *access.Gate
	Liveness     *liveness.Monitor
	Routes       *routing.Cache
	SystemRoutes *routing.Cache
	Random       *rand.Rand
	Logger       *slog.Logger
}

// Stats counts the keys and values that a node has written to backups, and read from them.
type Stats struct {
	BackedUpBytes, RestoredBytes uint64
	// RestoredTableCount counts the tables that the node has built for a restore, and that their shards have adopted.
	RestoredTableCount uint64
	// UploadCount is the number of uploads in progress.
	UploadCount int
	// HasWriteFault is set while the node cannot write to the repository, although a peer can.
	HasWriteFault bool
}

// Service is one node's part of backup and restore. It belongs to the node's loop.
type Service struct {
	Options
	// OnReplaced, unless it is nil, runs on the loop in each round once the repository shows that a recovery has founded successorID
	// without this node. It is set before the loop runs.
	OnReplaced func(successorID uint64)

	ctx    context.Context
	cancel context.CancelFunc
	tasks  *coroutine.Group
	// attachment, restore and detached are the node's immutable copies of the settings. Each is nil while its setting is unset.
	attachment *backuppb.Attachment
	restore    *backuppb.RestoreRecord
	detached   *backuppb.DetachedRepositories
	// Each of these is set while its task runs.
	isDriving, isCheckingRestore, isWatchingSuccession, isAnnouncingRestore, isRemovingStaleBounds bool
	// ledgerCheckTime is the monotonic time from which CheckLedger checks again. checkedLedgerError is the status's error at its last success.
	ledgerCheckTime    time.Duration
	checkedLedgerError string
	// fallbackExpirer outlives the ledger writers whose appends fail.
	fallbackExpirer expirer
	writeMonitor    writeMonitor
	substitutes     substitutes
	// changeWriter is nil without a schedule.
	changeWriter *changeWriter
	// lastStore is the store at lastURL, with its connections. cancelStores ends storeContext, with which the stores are opened.
	lastStore    objectstore.Store
	lastURL      string
	storeContext context.Context
	cancelStores context.CancelCauseFunc
	// sharedSource is the last result of loadSharedSource, or nil. sourceUseCount counts those calls.
	sharedSource   *source
	sourceUseCount uint64
	// workCount is the number of work requests in progress.
	workCount int
	pacer     basePacer
	stats     Stats
	// uploads has the keys and the lowest timestamp of each file that the node is writing.
	uploads []*watermark.Span
}

// New returns a service that does nothing until one of its settings is set. It is called before the loop runs.
func New(options Options) *Service {
	tuning := &options.Tuning
	tuning.BytesPerSecond, tuning.PageBytes = cmp.Or(tuning.BytesPerSecond, DefaultBytesPerSecond), cmp.Or(tuning.PageBytes, 1<<20)
	tuning.LedgerInterval, tuning.CheckpointInterval = cmp.Or(tuning.LedgerInterval, DefaultLedgerInterval), cmp.Or(tuning.CheckpointInterval, 128)
	tuning.WorkTimeout = cmp.Or(tuning.WorkTimeout, 10*time.Minute)
	if tuning.OpenStore == nil {
		tuning.OpenStore = objectstore.Open
	}
	service := &Service{Options: options, tasks: coroutine.NewGroup(options.Loop)}
	service.ctx, service.cancel = context.WithCancel(context.Background())
	service.storeContext, service.cancelStores = context.WithCancelCause(service.ctx)
	options.Store.Watermarks.AddSource(service.addUploadWatermarks)
	changeProgressMethod.Handle(options.Endpoint, service.handleChangeProgress)
	workMethod.Handle(options.Endpoint, service.handleWork)
	writeProbeMethod.Handle(options.Endpoint, service.handleWriteProbe)
	substitutionMethod.Handle(options.Endpoint, service.handleSubstitution)
	writeFailureMethod.Handle(options.Endpoint, service.handleWriteFailure)
	watchSetting(service, attachmentSetting, &service.attachment)
	watchSetting(service, restoreSetting, &service.restore)
	watchSetting(service, detachedSetting, &service.detached)
	service.Store.Scheduler.SetBackupProgressSource(service.getChangeProgress)
	return service
}

// CancelRequests ends the node's calls of repositories, so that the executor can stop. It may run on any goroutine.
func (service *Service) CancelRequests() { service.cancel() }

// Close releases the tasks. The loop and the executor must have stopped.
func (service *Service) Close() {
	service.cancel()
	service.tasks.Close()
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	stats := service.stats
	stats.UploadCount = len(service.uploads)
	return stats
}

func watchSetting[Value any, Pointer rpc.MessagePointer[Value]](service *Service, name string, destination *Pointer) {
	service.Directory.WatchSetting(name, func(encoded []byte) {
		defer func() { service.Access.SetSuspended(service.IsSettingsMergePending()) }()
		defer service.updateChangeWriter()
		if name == attachmentSetting {
			defer service.cancelDetachedCalls(service.attachment)
		}
		if len(encoded) == 0 {
			*destination = nil
			return
		}
		value := Pointer(new(Value))
		err := value.UnmarshalVT(encoded)
		if err != nil {
			service.Logger.Error("a setting cannot be decoded, so the previous one stays in effect", "setting", name, "error", err)
			return
		}
		*destination = value
		service.startUniqueTask(&service.isDriving, (*task).driveCluster)
		service.startUniqueTask(&service.writeMonitor.isRunning, (*task).monitorWrites)
		service.startUniqueTask(&service.isWatchingSuccession, (*task).watchSuccession)
		if service.IsRestoring() {
			service.startUniqueTask(&service.isAnnouncingRestore, (*task).announceRestore)
		} else if service.needsRestoreCheck() {
			service.startUniqueTask(&service.isCheckingRestore, (*task).checkEndedRestore)
		}
		if service.hasEndedStaleBounds() {
			service.startUniqueTask(&service.isRemovingStaleBounds, (*task).waitToRemoveStaleBounds)
		}
	})
}

// startUniqueTask starts body and sets *isRunning, unless that is set. body clears it when it ends.
func (service *Service) startUniqueTask(isRunning *bool, body func(*task)) {
	if !*isRunning {
		*isRunning = true
		service.Loop.Post(func() { service.startTask(body) })
	}
}

// updateSetting atomically applies change, which is idempotent, to a setting. An unset one is the empty message.
// fenced is nil unless a user has requested the change.
func updateSetting[Value any, Pointer rpc.MessagePointer[Value]](task *task, name string, fenced *directory.Change,
	change func(Pointer) *pb.Error,
) error {
	return task.awaitCall(func(done func(*pb.Error)) {
		task.Directory.ChangeSetting(name, "", fenced, func(encoded []byte) ([]byte, *pb.Error) {
			value := Pointer(new(Value))
			err := value.UnmarshalVT(encoded)
			if err != nil {
				return nil, convertError(err)
			}
			failure := change(value)
			encoded = make([]byte, value.SizeVT())
			_, err = value.MarshalToSizedBufferVT(encoded)
			return encoded, cmp.Or(failure, convertError(err))
		}, done)
	})
}

// driveCluster runs on every node while there is work, and does it while the node leads the directory, or is its substitute.
func (task *task) driveCluster() {
	for task.IsRestoring() || task.attachment != nil {
		task.observeDirectoryTerm()
		switch {
		case !task.Clock.HasReference():
		case task.IsRestoring() && task.Directory.IsLeader():
			task.advanceRestore()
		case task.IsRestoring() || !task.isLedgerWriter():
		case task.isDetachedByRecovery():
			task.removeAttachment()
		case !task.attachment.Status.IsFenced:
			task.writeLedger()
		}
		task.sleep(task.getPollInterval())
	}
	task.isDriving = false
}

// getPollInterval returns how often a task checks the node's own state for a change.
func (service *Service) getPollInterval() time.Duration { return service.Tuning.LedgerInterval / 10 }

// openStore returns the store at a canonical URL.
func (service *Service) openStore(url string) (objectstore.Store, error) {
	if url != service.lastURL {
		opened, err := service.Tuning.OpenStore(service.storeContext, url)
		if err != nil {
			return nil, pb.NewInvalidError("%v", err)
		}
		service.lastStore, service.lastURL = opened, url
	}
	return service.lastStore, nil
}

// cancelDetachedCalls makes the stores' calls fail if the attachment previous has ended. Those on a lost repository could otherwise
// block the node's driver, and the erasure of their rows, for ever. Callers repeat the calls on other repositories.
func (service *Service) cancelDetachedCalls(previous *backuppb.Attachment) {
	// A node can work for an attachment of which it receives only the end.
	if service.attachment != nil && (previous == nil || previous.Id == service.attachment.Id) {
		return
	}
	service.cancelStores(errors.New("a repository was detached during the call"))
	service.storeContext, service.cancelStores = context.WithCancelCause(service.ctx)
	service.lastStore, service.lastURL, service.sharedSource = nil, "", nil
}

// openRepository returns the repository at url, which must have repositoryID unless that is zero.
func (task *task) openRepository(url string, repositoryID uint64) (opened *repository.Repository, _ error) {
	objects, err := task.openStore(url)
	if err == nil {
		err = task.runBlocking(func() (err error) {
			opened, err = repository.OpenWithID(objects, task.Tuning.Keys, repositoryID)
			return err
		})
	}
	if err == nil && opened.IsEncrypted() {
		err = task.checkEncryptionVersion()
	}
	return opened, addURL(url, err)
}

// loadLedger is openRepository, followed by Repository.LoadLedger.
func (task *task) loadLedger(url string, repositoryID uint64) (ledger *repository.Ledger, _ error) {
	opened, err := task.openRepository(url, repositoryID)
	if err != nil {
		return nil, err
	}
	err = task.runBlocking(func() (err error) {
		ledger, err = opened.LoadLedger()
		return err
	})
	return ledger, addURL(url, err)
}

// appendSegment returns the ledger's error unconverted, so that it can match repository.ErrConflict.
func (task *task) appendSegment(ledger *repository.Ledger, segment *backuppb.Segment) (err error) {
	nonce, finishWrite := task.Random.Uint64(), task.trackWrite(ledgerWrite)
	_ = task.runBlocking(func() error {
		err = ledger.AppendSegment(segment, nonce, task.Tuning.CheckpointInterval)
		return nil
	})
	if errors.Is(err, repository.ErrConflict) { // The repository has answered.
		finishWrite(nil)
	} else {
		finishWrite(err)
	}
	return err
}

func addURL(url string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", url, err)
}

// listActiveNodes returns the nodes that may be given work.
func (service *Service) listActiveNodes() (nodes []identity.NodeID) {
	for _, node := range service.Directory.ListNodes() {
		if catalog.IsActive(node) {
			nodes = append(nodes, identity.NodeID(node.Id))
		}
	}
	return nodes
}
