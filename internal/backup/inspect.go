package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// tokenSeparator precedes the verification's ID in a page token. It sorts below the characters of a position, so a node of
// release 0.9.0 continues at the same file.
const tokenSeparator = " "

// ListBackups describes a repository.
func (service *Service) ListBackups(request *pb.ListBackupsRequest, done func(*pb.Repository, *pb.Error)) {
	serveCall(service, done, func(task *task) (described *pb.Repository, _ error) {
		url, err := task.parseURL(request.Url)
		if err != nil {
			return nil, err
		}
		source, err := task.loadSource(url, 0)
		if err != nil {
			return nil, err
		}
		err = task.runBlocking(func() error {
			catalog, summary := source.State.Catalog, source.State.Summary
			described = describeCatalog(catalog, repository.ComputeCoverage(catalog, keyspan.Span{}))
			described.Url, described.WriterClusterId = url, summary.WriterClusterId
			described.LedgerTimestamp, described.Schedule = summary.LedgerTimestamp, summary.Schedule
			described.IsEncrypted = source.IsEncrypted()
			return nil
		})
		return described, err
	})
}

// VerifyBackups gives each node a few requests to check files.
func (service *Service) VerifyBackups(request *pb.VerifyBackupsRequest, done func(*pb.VerifyBackupsResponse, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.VerifyBackupsResponse, error) {
		url, err := task.beginChange(request.Url)
		if err != nil {
			return nil, err
		}
		var response *pb.VerifyBackupsResponse
		position, verificationID, hasID := strings.Cut(request.PageToken, tokenSeparator)
		if !hasID {
			verificationID = fmt.Sprintf("%016x", task.Random.Uint64())
		}
		// A file may have expired since the ledger was loaded.
		for attemptCount := 0; attemptCount == 0 || attemptCount < 3 && isPermanent(err); attemptCount++ {
			response, err = task.verifyPage(url, position, verificationID, attemptCount > 0)
		}
		return response, err
	})
}

// verifyPage continues after position. Any node may get any page, so each loads the ledger once during the verification.
func (task *task) verifyPage(url, position, verificationID string, mustLoad bool) (*pb.VerifyBackupsResponse, error) {
	source, err := task.loadSharedSource(url, mustLoad || task.sharedSource == nil || task.sharedSource.verificationID != verificationID)
	if err != nil {
		return nil, err
	}
	source.verificationID = verificationID
	response, maxCount := new(pb.VerifyBackupsResponse), maxNodeWorkCount*max(len(task.listActiveNodes()), 1)
	var page []*backuppb.WorkRequest
	err = task.runBlocking(func() error {
		requests, lastToken := source.listVerifyRequests(), ""
		for _, token := range slices.Sorted(maps.Keys(requests)) {
			next := requests[token]
			switch fileCount := next.VerifyFiles.GetLastSequence() + 1 - next.VerifyFiles.GetFirstSequence(); {
			case token <= position:
			case len(page) < maxCount:
				next.Url, next.RepositoryId, response.VerifiedFileCount = url, source.GetID(), response.VerifiedFileCount+fileCount
				page, lastToken = append(page, next), token
			default:
				response.RemainingFileCount, response.NextPageToken = response.RemainingFileCount+fileCount, lastToken+tokenSeparator+verificationID
			}
		}
		return addURL(url, cmp.Or(source.damage, source.CheckCountedStreams()))
	})
	if err != nil {
		return nil, err
	}
	work := task.newDispatcher()
	response.KeyIds = source.ListUsedKeyIDs()
	work.onSuccess = func(_ *backuppb.WorkRequest, verified *backuppb.WorkResponse) *backuppb.WorkRequest {
		response.KeyIds = mergeKeyIDs(response.KeyIds, verified.KeyIds)
		return nil
	}
	err = task.runRequests(work, page, work.findStall)
	if err != nil || response.NextPageToken != "" {
		return response, err
	}
	return response, task.runBlocking(func() error {
		if _, _, err := source.planClusterRestore(new(pb.RestoreSource)); err != nil {
			return fmt.Errorf("the files are intact, but a restore of the newest time would be refused: %w", err)
		}
		return nil
	})
}

// listVerifyRequests returns requests for all published files, by page token.
func (source *source) listVerifyRequests() map[string]*backuppb.WorkRequest {
	requests := map[string]*backuppb.WorkRequest{}
	for _, file := range source.State.ReceiptFiles {
		requests[file.Name] = &backuppb.WorkRequest{VerifyReceipts: file.Name}
	}
	sequences := map[string][2]uint64{}
	for _, run := range source.State.Catalog.Runs {
		bounds := sequences[run.Stream]
		sequences[run.Stream] = [2]uint64{min(cmp.Or(bounds[0], run.FirstSequence), run.FirstSequence), max(bounds[1], run.LastSequence)}
	}
	cutoff := source.GetFileCutoff()
	for _, stream := range source.State.Catalog.ChangeStreams { // Release 0.9.0 has returned expired streams to the catalog.
		if stream.EndTimestamp <= uint64(cutoff) {
			delete(sequences, stream.Name)
		}
	}
	for stream, bounds := range sequences {
		for group := (bounds[0] - 1) / runFileCount; group*runFileCount < bounds[1]; group++ {
			requests[fmt.Sprintf("%s/%010d", stream, group)] = &backuppb.WorkRequest{VerifyFiles: &backuppb.Run{
				Stream: stream, FirstSequence: max(group*runFileCount+1, bounds[0]), LastSequence: min((group+1)*runFileCount, bounds[1]),
			}}
		}
	}
	return requests
}
