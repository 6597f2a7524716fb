package imap

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

const (
	// uploadWait is how long an APPEND waits for its account's earlier ones.
	uploadWait = 30 * time.Second

	// appendBytes is the most metadata that one APPEND may add, as that is one change: 4,096 messages without keywords.
	appendBytes = 1 << 20

	errTooBig = no("[TOOBIG] The message is larger than APPENDLIMIT")
)

// appending is an APPEND in progress. Its messages wait on disk, and are filed in one change (RFC 3502).
type appending struct {
	*session
	name     string
	owner    auth.Account // whose quota counts
	messages []backend.NewMessage
	bytes    int64 // that those count for against the quota
	metadata int64 // about, of those and the one that is on its way
	upload   fairness.Claim
	// syncing, if set, waits until the first message is on disk, and returns its body.
	syncing func() (backend.Body, error)
}

// appendMessages is APPEND. What can be refused early is, before the client sends the message.
func (s *session) appendMessages(c command.Append) (code string, err error) {
	a := &appending{session: s}
	s.uploads = append(s.uploads, a)
	defer func() {
		if wantsRun(err) == nil {
			a.release()
		}
	}()
	if a.name, _, err = s.destination(c.Name); err != nil {
		return "", err
	}
	if a.owner, err = s.account.Owner(s.ctx, a.name); err != nil {
		return "", orTryCreate(err)
	}
	for m, more := c.First, true; more && s.in.Err() == nil; m, more = command.NextMessage(s.in) {
		if err := a.receive(m); err != nil {
			return "", err
		}
	}
	if err := s.in.Err(); err != nil {
		return "", err
	}
	return "", carry(a.file)
}

func (a *appending) file() (answer func() (string, error), err error) {
	defer a.release()
	if err := a.awaitSync(); err != nil {
		return nil, err
	}
	filed, err := backend.Ahead(a.ctx, func(ctx context.Context) (backend.Placed, error) {
		return a.account.Append(ctx, a.name, a.quotaOf(a.owner), a.messages...)
	})
	return func() (string, error) {
		placed, err := filed()
		if err != nil || len(placed.To) < len(a.messages) {
			return "", orTryCreate(err)
		}
		var uids wire.Numbers
		for _, uid := range placed.To {
			uids.Add(uint32(uid))
		}
		return fmt.Sprintf("APPENDUID %d %s", placed.Validity, uids), nil
	}, orTryCreate(err)
}

func (a *appending) awaitSync() (err error) {
	if a.syncing != nil {
		a.turn.Rest()
		a.messages[0].Body, err = a.syncing()
		a.syncing = nil
	}
	return err
}

func (a *appending) release() {
	_ = a.awaitSync() // a body that has failed holds nothing
	for _, m := range a.messages {
		if m.Body != nil {
			m.Body.Release()
		}
	}
	a.upload.Release()
	a.uploads = slices.DeleteFunc(a.uploads, func(other *appending) bool { return other == a })
}

// dropUploads is for a session that has crashed with APPENDs in its run.
func (s *session) dropUploads() {
	for len(s.uploads) > 0 {
		s.uploads[0].release()
	}
}

// receive puts one message on disk.
func (a *appending) receive(c command.Message) error {
	largest, keywords := a.srv.opts.Limits.MessageSize, mailbox.KeywordBytes(c.Flags...)
	if c.Size > largest {
		return errTooBig
	}
	if err := checkKeywords(c.Flags); err != nil {
		return err
	}
	if a.metadata += mailbox.Charge(0, keywords); a.metadata > appendBytes {
		return no("[LIMIT] Too many messages for one APPEND")
	}
	all := mailbox.Usage{Bytes: a.bytes + mailbox.Charge(c.Size, keywords), Messages: int64(len(a.messages) + 1)}
	room, err := a.awaitUpload(a.bytes+c.Size, all)
	if err != nil {
		return err
	}
	m, size := backend.NewMessage{Flags: c.Flags, Date: time.Now()}, c.Size
	switch {
	case c.Catenate:
		m.Body, err = a.catenate(room - a.bytes)
	case len(a.run.commands) > 0 && len(a.messages) == 0:
		a.syncing, err = a.writeBehind(a.in.Literal())
	default:
		m.Body, err = a.write(a.in.Literal())
	}
	if err != nil {
		return err
	} else if c.Catenate {
		size = m.Body.Size()
	} else {
		a.in.EndLiteral()
	}
	if c.Date != nil {
		m.Date = *c.Date
	}
	a.messages, a.bytes = append(a.messages, m), a.bytes+mailbox.Charge(size, keywords)
	if size == 0 { // which is also how a client takes back the earlier ones
		return no("[CANNOT] A message can't be empty")
	}
	return nil
}

// takeFile counts the one that a message may be written to while the client is sending it.
func (s *session) takeFile() (release func(), _ error) {
	return openfiles.Process.TakeBody(s.user.Key())
}

func (s *session) write(message io.Reader) (backend.Body, error) {
	release, err := s.takeFile()
	if err != nil {
		return nil, err
	}
	defer release()
	return s.srv.opts.Store.Receive(s.ctx, s.turn.Upload(s.ctx, message, s.account.User().Quota))
}

// writeBehind is write, but returns once the message has been read, so that those of a run share their syncs.
func (s *session) writeBehind(message io.Reader) (await func() (backend.Body, error), err error) {
	release, err := s.takeFile()
	if err != nil {
		return nil, err
	}
	defer release()
	from, to := io.Pipe()
	var body backend.Body
	var receiving errgroup.Group
	receiving.Go(func() (err error) {
		body, err = s.srv.opts.Store.Receive(s.ctx, from)
		from.CloseWithError(err)
		return err
	})
	_, err = io.Copy(to, s.turn.Upload(s.ctx, message, s.account.User().Quota))
	if to.CloseWithError(err); err != nil {
		return nil, cmp.Or(receiving.Wait(), err)
	}
	return func() (backend.Body, error) {
		err := receiving.Wait()
		return body, err
	}, nil
}

// awaitUpload returns once the command may have so many bytes on their way, and what is then left
// of the quota. A message that won't fit never reaches the disk, which others need.
func (a *appending) awaitUpload(size int64, all mailbox.Usage) (room int64, err error) {
	if room, err = a.roomFor(all); err != nil {
		return 0, err
	}
	patience, cancel := context.WithTimeout(a.ending, uploadWait)
	defer cancel()
	a.turn.Rest()
	a.upload.Release() // or two such commands could wait for each other
	var needed int64
	if a.upload, needed = a.turn.Account().UploadClaim(size, room); !a.upload.Try(needed) {
		a.finishRun(true) // it may hold what this is waiting for
	}
	if a.upload.Await(patience, needed) != nil {
		return 0, no("[LIMIT] The account is uploading too much at once; try again")
	}
	// Those that it waited for have taken room.
	room, err = a.roomFor(all)
	return room, cmp.Or(err, a.pace())
}

// roomFor returns what is left of the quota, or ErrOverQuota.
func (a *appending) roomFor(more mailbox.Usage) (int64, error) {
	if _, shared := a.srv.opts.Sharing.Quota.Domains.Of(a.owner); shared == 0 && !hasQuota(a.owner) {
		return math.MaxInt64, nil
	}
	used, limit, err := a.account.UsageAt(a.ctx, a.name)
	return cmp.Or(limit.Bytes, math.MaxInt64) - used.Bytes, cmp.Or(err, limit.Check(used, more))
}
