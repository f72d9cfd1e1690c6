//go:build !linux

package main

import "errors"

func (extent) evictAbove(int64) (int64, error) { return 0, errors.ErrUnsupported }
