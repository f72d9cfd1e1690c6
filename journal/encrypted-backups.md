# Encrypted backups

One credential of the bucket could read 30 days of every tenant's messages, and the ledger has the bounds of purges, which are keys. A search of a repository for a
message's text found it in bases and change files.

## The library

A restore reads pieces from the middle of files of 16 MiB and more, so the format must allow ranged reads. A missing key must differ from a damaged file, because the
catalog and the expiry skip damaged files.

| Option | Verdict |
|---|---|
| The bucket's own encryption | It does not protect against the bucket's credential, and a directory has none. |
| Tink's streaming AEAD | Keysets and associated data fit, but its Go readers are sequential. By its interface; not run. |
| age | `DecryptReaderAt` needs the file's size, which the store does not return. Its header names no key, so a missing key looks like damage. By its interface; not run. |
| One AEAD call per 64 KiB, with the index as associated data | That is writing the STREAM construction again. |
| **`minio/sio` (DARE 2.0), with a key per file from HKDF** | Chosen. A range starts at any package. One core encrypts 1,000 MB/s and decrypts 980, including the copies, on a busy machine. `--backup-rate` is 128 MiB/s. |

The file's name is part of its key's derivation, so no file passes for another. The header's CRC is no defence; it only keeps a damaged key ID from passing for a missing key.

A ranged read needs the header's salt. Each open repository remembers up to 4,096 headers, which the read of the index has just fetched. A repeated upload can replace a file with
another salt, so a failure with a remembered header reads the header and the range again in one request. Two concurrent requests could have come from different uploads, and a healthy file would have counted as corrupt.

## Which files are encrypted

| Option | Verdict |
|---|---|
| Each node encrypts if it has keys, and readers accept both | An existing repository could convert by expiry. But one node without the flag would write plaintext for ever, and whoever can write to the bucket could add plaintext segments. |
| **The marker decides for the whole repository** | Chosen. A node without the keys cannot open it, and so writes nothing. An existing repository must be replaced. |

A node with keys still reads and continues a plaintext repository, or adding the flag would stop the backups. It refuses only to attach a new one that a node without keys has created.

The marker is never replaced and never expires, so it would have needed its first key for ever. The writer of a checkpoint encrypts it again if that key is not the first.
Without a schedule, checkpoints follow only purges, so `backup verify` can list an old key for longer.

The keys are read from their file at each use. That takes microseconds beside a request to a bucket, and needs no timer.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, cross-shard writes, purges, holds, seals, loads, old and full disks, restores | The layer is below all of them. A third of `TestBackupSeeds` is encrypted, with a first key that changes each second. |
| Recovery | A frozen node reads the ledger with its keys. The same seeds reach it only by chance. |
| Erasure and expiry | Expiry goes by the files' names. A file whose key is missing is still deleted, like one that may not be read. Without the marker's key nothing expires, and `status` prints why. |
| A missing key | It matches neither `fs.ErrNotExist` nor `repository.ErrInvalid`, so no file is recorded as lost. `TestEncryptedBackupNeedsEveryListedKey`, `TestRotationKeepsOldFilesReadable` |
| Undo, feeds, roles | They read no repository, or read it through the same restore. |
| Mixed releases | A node refuses to create or open an encrypted repository below cluster version 7. |

Not protected: deleting files, or returning the whole repository to an earlier state. The cluster notices both as it does without encryption.
