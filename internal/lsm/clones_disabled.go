//go:build !clones

package lsm

func (*Engine) startCloning() error { return nil }

func (*View) hasClones() bool { return false }
