package disk

import (
	"crypto/rand"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// Bug P80.
func TestTheCopyOfAReusedLogIsNotOvertaken(t *testing.T) {
	const name = "000001.log"
	mem := vfs.NewMem()
	must.Succeed(t, WriteFile(mem, "old", strings.Repeat(".", 20)))
	fs := NewAudit(isLog).Wrap(mem)
	log := must.Get(fs.ReuseForWrite("old", name, vfs.WriteCategoryUnspecified))(t)
	must.Get(log.Write([]byte("before")))(t)

	source := must.Get(fs.Open(name))(t)
	copied := must.Get(io.ReadAll(io.LimitReader(source, 10)))(t)
	must.Get(log.Write([]byte("meanwhile")))(t)
	copied = append(copied, must.Get(io.ReadAll(source))(t)...)
	if string(copied) != "before" {
		t.Errorf("the copy is %q, want just what the log had when it began", copied)
	}
}

// Bug ST1.
func TestAnAuditFindsRotUnderALogThatIsCached(t *testing.T) {
	dir, text := disktest.Mount(t, "ext4", 512), rand.Text()
	audit := NewAudit(isLog)
	must.Succeed(t, WriteFile(audit.Wrap(vfs.Default), dir+"/000001.log", text))
	disktest.Rot(t, dir, []byte(text))
	if spoilt := must.Get(audit.Spoilt(vfs.Default))(t); len(spoilt) != 1 {
		t.Errorf("it found %q", spoilt)
	}
}
