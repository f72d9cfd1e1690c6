package retentionset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestPolicyKeepsItsAuthorInTheEncodingOfBackups(t *testing.T) {
	policy := Policy{Span: keyspan.FromPrefix([]byte("a/")), Keep: time.Hour, Timestamp: 1, AuthorHash: 7}
	assert.Equal(knownbug.ExpectFailure(t, "restored-policies-share-reserve"), policy.AuthorHash, ConvertPolicy(policy.ToProto()).AuthorHash)
}
