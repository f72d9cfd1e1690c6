package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseURL(t *testing.T) {
	for text, expected := range map[string]string{
		"file:///mnt//backups/": "file:///mnt/backups",
		"s3://bucket":           "s3://bucket/",
		"s3://bucket/a/?region=r&endpoint=http://127.0.0.1:1": "s3://bucket/a?endpoint=http://127.0.0.1:1&region=r",
	} {
		actual, err := ParseURL(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual.String())
	}
	for _, text := range []string{
		"", "/mnt/backups", "file://backups", "file:backups", "file:///", "file:///a#b", "file://key:secret@/a",
		"s3:///a", "s3://host:9000/a",
		"https://bucket/a", "s3://key:secret@bucket/a", "s3://key:secret/x@bucket", "s3://bucket?password=secret", "s3://bucket?%secret",
		"s3://bucket?endpoint=host:9000", "s3://bucket?endpoint=https://key:secret@host", "s3://bucket?endpoint=https://host/secret",
		"s3://bucket?endpoint=https://host&endpoint=https://key:secret@host",
		"s3://bucket?endpoint=", "s3://bucket?endpoint", "s3://bucket?endpoint=&region=r", "s3://bucket?endpoint=%23",
		"s3://bucket?endpoint=https://host&region=", "s3://bucket?endpoint=https://:9000", "s3://bucket?endpoint=https://",
	} {
		_, err := ParseURL(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "secret")
	}
}
