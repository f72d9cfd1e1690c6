package probe

import "syscall"

const directFlag = syscall.O_DIRECT
