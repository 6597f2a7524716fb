package target

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A bucket leaves paging, retries and backing off when throttled to minio-go. No object is large enough to need a multipart upload.
//
// A lock protects only a version: whoever has our credentials can still put another on top, or a mark of deletion.
// We never use a name twice, so an object is its name's oldest version.
type bucket struct {
	client            *minio.Client
	url, name, prefix string

	mode    minio.RetentionMode // "" if it has no object lock
	lockFor time.Duration

	mu    sync.Mutex
	known map[string]version
}

type version struct {
	id          string
	lockedUntil time.Time // or later
}

// defaultTransport leaves the wait for an answer to the request's watch. A proxy may take an upload at once, and need minutes to pass it on.
func defaultTransport(secure bool) (http.RoundTripper, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0
	return transport, nil
}

func openBucket(address string, newTransport func(secure bool) (http.RoundTripper, error)) (*bucket, error) {
	rest, isS3 := strings.CutPrefix(address, "s3://")
	name, prefix, _ := strings.Cut(strings.TrimRight(rest, "/")+"/", "/")
	if !isS3 || name == "" {
		return nil, fmt.Errorf("%s is neither a folder nor s3://BUCKET/FOLDER", address)
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "" {
		return nil, fmt.Errorf("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, and AWS_ENDPOINT_URL unless it is Amazon's", address)
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://HOST or https://HOST:PORT")
	}
	secure := endpoint.Scheme == "https"
	transport, err := newTransport(secure)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: secure, Transport: attempts{transport}, Region: os.Getenv("AWS_REGION")})
	return &bucket{client: client, url: address, name: name, prefix: prefix, known: map[string]version{}}, err
}

func (b *bucket) String() string { return b.url }

func (b *bucket) version(name string) version {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.known[name]
}

func (b *bucket) note(name string, v version) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known[name] = v
}

func codeOf(err error) string { return minio.ToErrorResponse(err).Code }

func (b *bucket) explain(ctx context.Context, doing, name string, err error) error {
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if code := codeOf(err); code == "NoSuchKey" || code == "NoSuchVersion" {
		err = fs.ErrNotExist
	}
	if err != nil {
		return fmt.Errorf("%s s3://%s/%s%s: %w", doing, b.name, b.prefix, name, err)
	}
	return nil
}

func (b *bucket) Claim(ctx context.Context, lockFor time.Duration) (io.Closer, error) {
	if b.prefix != "" && path.Clean("/"+b.prefix)+"/" != "/"+b.prefix { // some servers clean it when they store, and not when they list
		return nil, fmt.Errorf("%s has an empty part, or one of dots: write s3://%s", b.url, path.Join(b.name, b.prefix))
	}
	ctx, cancel := patient(ctx, 0)
	defer cancel()
	enabled, mode, _, _, err := b.client.GetObjectLockConfig(ctx, b.name)
	if code := codeOf(err); code == "ObjectLockConfigurationNotFoundError" || code == "NotImplemented" {
		err = nil
	}
	if enabled == "Enabled" {
		b.mode, b.lockFor = *cmp.Or(mode, new(minio.Compliance)), lockFor
	}
	return io.NopCloser(nil), b.explain(ctx, "asking about the object lock of", "", err)
}

func (b *bucket) List(ctx context.Context, folder string) (objects []Object, _ error) {
	if folder != "" {
		folder += "/"
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) }) // for each page, as there may be any number
	defer stalled.Stop()
	var ids []string
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder, Recursive: true, WithVersions: true}) {
		stalled.Reset(patience)
		name, last := strings.TrimPrefix(o.Key, b.prefix), len(objects)-1
		switch {
		case o.Err != nil:
			return nil, b.explain(ctx, "listing", folder, cmp.Or(context.Cause(ctx), o.Err))
		case o.IsDeleteMarker || strings.HasSuffix(o.Key, "/"):
			continue
		case last >= 0 && objects[last].Name == name: // the newest comes first
			objects, ids = objects[:last], ids[:last]
		}
		objects, ids = append(objects, Object{name, o.Size, o.LastModified}), append(ids, o.VersionID)
	}
	if ctx.Err() != nil { // the listing then just ends
		return nil, b.explain(ctx, "listing", folder, context.Cause(ctx))
	}
	for i, o := range objects {
		if b.version(o.Name).id != ids[i] {
			b.note(o.Name, version{id: ids[i]})
		}
	}
	return objects, nil
}

// ReadAt goes on where an answer broke off, which minio-go doesn't.
func (b *bucket) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	ctx, cancel := patient(ctx, 0)
	defer cancel()
	for len(p) > 0 {
		options := minio.GetObjectOptions{VersionID: b.version(name).id}
		_ = options.SetRange(offset, offset+int64(len(p))-1) // it is a sound one
		content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return b.explain(ctx, "reading", name, err)
		}
		n, err := io.ReadFull(watchedReader{ctx, content}, p)
		content.Close()
		if n == 0 {
			return b.explain(ctx, "reading", name, err)
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

func (b *bucket) lockEnd() time.Time {
	return time.Now().Add(b.lockFor + time.Second).Truncate(time.Second).UTC()
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := patient(ctx, len(data))
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true} // a lock needs the MD5
	if b.mode != "" {
		options.Mode, options.RetainUntilDate = b.mode, b.lockEnd()
	}
	put, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if err == nil {
		b.note(name, version{put.VersionID, options.RetainUntilDate})
	}
	return b.explain(ctx, "writing", name, err)
}

func (b *bucket) Renew(ctx context.Context, name string) error {
	ctx, cancel := patient(ctx, 0)
	defer cancel()
	v := b.version(name)
	due := func() bool { return b.mode != "" && time.Until(v.lockedUntil) < b.lockFor*3/4 }
	if !due() {
		return nil
	}
	mode := b.mode
	had, until, err := b.client.GetObjectRetention(ctx, b.name, b.prefix+name, v.id)
	if err == nil && had != nil && until != nil { // if it has none, it gets one
		mode, v.lockedUntil = *had, *until
	}
	if due() {
		v.lockedUntil = b.lockEnd()
		err := b.client.PutObjectRetention(ctx, b.name, b.prefix+name, minio.PutObjectRetentionOptions{Mode: &mode, RetainUntilDate: &v.lockedUntil, VersionID: v.id})
		if err != nil {
			return b.explain(ctx, "renewing the lock of", name, err)
		}
	}
	b.note(name, v)
	return nil
}

// mayBeLocked tells a lock from a lack of rights, which the operator must hear of.
func (b *bucket) mayBeLocked(ctx context.Context, name string) bool {
	const skew = 15 * time.Minute // as much as S3 allows between the clocks
	_, until, err := b.client.GetObjectRetention(ctx, b.name, b.prefix+name, b.version(name).id)
	return err == nil && until != nil && time.Since(*until) < skew
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	ctx, cancel := patient(ctx, 0)
	defer cancel()
	v := b.version(name)
	if time.Now().Before(v.lockedUntil) {
		return ErrLocked
	}
	err := b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{VersionID: v.id})
	status := minio.ToErrorResponse(err).StatusCode
	refused := status == http.StatusForbidden || status == http.StatusBadRequest // Amazon's answer, and MinIO's
	if refused && b.mayBeLocked(ctx, name) {
		return ErrLocked
	}
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.known, name)
	}
	return b.explain(ctx, "removing", name, err)
}
