package env

// DirectBlockBytes is the alignment that a direct write needs, of its offset, length and address.
const DirectBlockBytes = 4096

// DirectFile is a File that can write durably without occupying a thread until the disk answers. A wrapper
// of a File does not implement it by embedding, so no write bypasses the wrapper.
type DirectFile interface {
	// StartDirectWrite starts to write data at offset, bypassing the kernel's page cache. It may block, like WriteAt.
	// done runs on the loop, once data and the file's size are durable or the write has failed. Until then data must not change.
	// If it returns false, it has done nothing, and the caller uses WriteAt and Sync.
	StartDirectWrite(data []byte, offset int64, done func(error)) (isStarted bool)
}
