// Package target is where an off-site copy is kept: a folder, or a bucket of S3. Its objects are written once, and never change.
package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// ErrLocked means that an object can't be removed yet.
var ErrLocked = errors.New("the object is locked")

// An Object is one that is there.
type Object struct {
	Name    string // with slashes
	Size    int64
	Written time.Time
}

// Target is safe for concurrent use, but for Claim. An object must have been listed or put before anything else is done with it.
type Target interface {
	fmt.Stringer
	// Claim comes before a follower's first write. Where objects can be locked, each is from then on locked for so long.
	Claim(ctx context.Context, lockFor time.Duration) (io.Closer, error)
	// List returns the objects in a folder, or with "" all.
	List(ctx context.Context, folder string) ([]Object, error)
	// ReadAt fills p.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	// Put makes an object durable. Nobody ever sees a part of it.
	Put(ctx context.Context, name string, data []byte) error
	// Renew locks an object afresh, if a quarter of its time has passed.
	Renew(ctx context.Context, name string) error
	Remove(ctx context.Context, name string) error
}

// IsBucket reports whether a target's name is not a folder's.
func IsBucket(name string) bool { return strings.Contains(name, "://") }

// CheckName refuses what other programs take for a distant place, and would be a local folder here.
func CheckName(name string) error {
	first, _, _ := strings.Cut(name, "/")
	if strings.Contains(first, ":") && !IsBucket(name) {
		return fmt.Errorf("%s would be a folder on this machine: write s3://BUCKET/FOLDER for a bucket, or ./%[1]s if you mean that folder", name)
	}
	return nil
}

// Open takes a folder's path, or s3://BUCKET/FOLDER. It touches neither yet.
func Open(name string) (Target, error) {
	if IsBucket(name) {
		return openBucket(name, defaultTransport)
	}
	return folder(name), nil
}
