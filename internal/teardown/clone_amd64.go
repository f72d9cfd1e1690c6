package teardown

// cloneHolder returns the holder's process ID, or a negated error number. name must stay valid.
func cloneHolder(pipeReader, lock uintptr, name *byte) int
