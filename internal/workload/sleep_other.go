//go:build !linux

package workload

import "time"

func openSleeper() (sleep func(time.Duration), closeSleeper func()) { return time.Sleep, func() {} }
