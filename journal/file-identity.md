# Old files and blocks that pass for current ones

## Problem

A table overwrites the file of an obsolete one. A block's checksum depended only on its bytes and offset, so after a lost
write the previous table's block verified, and gets returned purged rows. Table numbers are also reused after a restart, so
an old manifest opened a later table without an error.

## Options

| Option | Result |
|---|---|
| Seed checksums with the table number | Rejected. It leaves the old manifest, because numbers repeat. |
| Store the highest number in the manifest | Rejected. The counter is rolled back with the manifest. |
| Store each block's checksum in its index record | Not built. It adds 4 bytes a block to the cached index, and the manifest still needs an identity. |
| **A random ID in the footer, the checksums and the manifest** | Chosen. It costs one XOR a block. |

An ID is the process's salt plus an odd multiple of the number. Files are recycled only within one process, so the two
checksum seeds always differ, and CRC-32C then always does. Version 1 tables have no ID; their blocks are compared with
the last key and highest timestamp of the index record instead.

## The other files

| File | Finding |
|---|---|
| Manifest | A frame was bound only to its offset, so a frame of the previous file was applied. Frames are now chained by checksum. |
| Log segment | Already safe: each batch has the segment's random salt and a sequence. A test now loses a write in a recycled one. |
| Snapshot | It is stored as an ordinary table, and its chunks carry a random transfer ID. |
| `data-loss` | Unchanged. By reading, an old copy makes a known loss look like an old disk, which still has to catch up. |
