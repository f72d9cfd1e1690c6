package objectstore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// encryptedFixture is an Encrypted store whose keys and ciphertexts a test can change.
type encryptedFixture struct {
	*Encrypted
	memory    *Memory
	keys      []Key
	loadError error
}

func newEncryptedFixture(t testing.TB) *encryptedFixture {
	fixture := &encryptedFixture{memory: &Memory{Files: map[string][]byte{}}, keys: []Key{{1}}}
	keyring, err := NewKeyring(func() ([]Key, error) { return fixture.keys, fixture.loadError }, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	fixture.Encrypted = NewEncrypted(fixture.memory, keyring)
	return fixture
}

func makeRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{byte(count)}).Read(data)
	return data
}

func TestEncryptedRangesEqualThePlaintext(t *testing.T) {
	store := newEncryptedFixture(t)
	bounds := []int{0, 1, 100, payloadBytes - 1, payloadBytes, payloadBytes + 1, 2 * payloadBytes, 3*payloadBytes + 7, 5 * payloadBytes}
	for _, size := range bounds[1:] {
		plaintext := makeRandomBytes(size)
		require.NoError(t, store.ReplaceFile("file", plaintext)) // The cached header is then outdated.
		require.False(t, size > 1 && bytes.Contains(store.memory.Files["file"], plaintext[:min(size, 16)]))
		for index := range bounds {
			offset := bounds[len(bounds)-1-index]
			for _, byteCount := range append(bounds, Unlimited) {
				actual, err := store.ReadFile("file", int64(offset), int64(byteCount))
				require.NoError(t, err)
				require.True(t, bytes.Equal(plaintext[min(offset, size):min(offset+byteCount, size)], actual), "%d bytes at %d of %d", byteCount, offset, size)
			}
		}
	}
	require.ErrorIs(t, store.CreateFile("file", []byte{1}), fs.ErrExist)
	_, err := store.ReadFile("absent", 0, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestChangedCiphertextIsCorrupt(t *testing.T) {
	store := newEncryptedFixture(t)
	require.NoError(t, store.CreateFile("file", makeRandomBytes(2*payloadBytes+10)))
	valid := store.memory.Files["file"]
	requireCorrupt := func(name string, ciphertext []byte) {
		store.memory.Files[name] = ciphertext
		_, err := store.ReadFile(name, 0, Unlimited)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	for offset := 0; offset < len(valid); offset += 1 + offset/100 {
		changed := bytes.Clone(valid)
		changed[offset] ^= 1
		requireCorrupt("file", changed)
	}
	for _, size := range []int{0, 10, encryptedHeaderBytes + 1, encryptedHeaderBytes + packageBytes, len(valid) - 1} {
		requireCorrupt("file", valid[:size])
	}
	requireCorrupt("renamed", valid)
	requireCorrupt("plaintext", makeRandomBytes(100))
}

func TestRotationKeepsOldFilesReadable(t *testing.T) {
	store, oldKey, newKey := newEncryptedFixture(t), Key{1}, Key{2}
	require.NoError(t, errors.Join(store.CreateFile("old", []byte("a")), store.CreateFile("rotated", []byte("b"))))
	store.keys = []Key{newKey, oldKey}
	require.NoError(t, errors.Join(store.CreateFile("new", []byte("c")), store.RotateKey("rotated")))
	store.keys, store.loadError = nil, errors.New("invalid file")
	_, err := store.ReadFile("old", 0, 1)
	require.NoError(t, err)
	require.Equal(t, []KeyID{oldKey.GetID()}, store.ListUsedKeyIDs())

	store.keys, store.loadError = []Key{newKey}, nil
	for name, expected := range map[string]string{"rotated": "b", "new": "c"} {
		actual, err := store.ReadFile(name, 0, 1)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	_, err = store.ReadFile("old", 0, 1)
	require.ErrorIs(t, err, ErrMissingKey)
	require.ErrorContains(t, err, oldKey.GetID().String())
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func BenchmarkEncryptedFile(b *testing.B) {
	store, plaintext := newEncryptedFixture(b), makeRandomBytes(16<<20)
	b.Run("write", func(b *testing.B) {
		for b.SetBytes(int64(len(plaintext))); b.Loop(); {
			require.NoError(b, store.ReplaceFile("file", plaintext))
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.SetBytes(int64(len(plaintext))); b.Loop(); {
			_, err := store.ReadFile("file", 0, Unlimited)
			require.NoError(b, err)
		}
	})
}

func TestEncryptedFileOfRelease014StaysReadable(t *testing.T) {
	store := newEncryptedFixture(t)
	golden, err := hex.DecodeString("54444d4b454e433115c559f8ce2af8ea9d6d86166c2da75ebee9cfa5c5a28761859dc69d527b9c164ef3c3a0af8a79a554c27759" +
		"20000800960a82196913eeea40fe6f444ed6c2dfcb420ffa185ae2f183af3bb8f47fbd6620a6ee4d68")
	require.NoError(t, err)
	store.memory.Files["segments/1"] = golden
	actual, err := store.ReadFile("segments/1", 0, Unlimited)
	require.NoError(t, err)
	require.Equal(t, "plaintext", string(actual))
}
