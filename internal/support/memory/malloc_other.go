//go:build !cgo

package memory

func trim() {}
