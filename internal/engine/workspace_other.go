//go:build !unix

package engine

func lockFolder(string) (unlock func(), locked bool) { return func() {}, false }
