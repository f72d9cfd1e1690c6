package backup

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/version"
)

// checkEncryptionVersion refuses encrypted repositories while a node may be unable to read them.
func (service *Service) checkEncryptionVersion() error {
	if refusal := service.Directory.CheckGate(version.EncryptedBackups, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "encrypted repositories"); refusal != nil {
		return refusal
	}
	return nil
}

// checkNewRepository refuses to begin with a plaintext repository on a node that has keys.
func (service *Service) checkNewRepository(opened *repository.Repository) error {
	if service.Tuning.Keys != nil && !opened.IsEncrypted() {
		return pb.NewInvalidError("the node has --backup-keys, but a node without them has created the repository unencrypted; " +
			"give every node the keys, and empty the repository")
	}
	return nil
}

// mergeKeyIDs returns the sorted union of lists.
func mergeKeyIDs(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
