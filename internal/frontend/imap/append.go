package imap

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/share"
)

const (
	// uploadWait is how long an APPEND waits for its account's earlier ones.
	uploadWait = 30 * time.Second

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
	upload   share.Claim
}

// appendMessages is APPEND. What can be refused early is, before the client sends the message.
func (s *session) appendMessages(c command.Append) (code string, err error) {
	a := &appending{session: s}
	defer a.release()
	if a.name, err = s.destination(c.Name); err != nil {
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
	placed, err := s.account.Append(s.ctx, a.name, s.quotaOf(a.owner), a.messages...)
	if err != nil || len(placed.To) < len(a.messages) {
		return "", orTryCreate(err)
	}
	var uids wire.Numbers
	for _, uid := range placed.To {
		uids.Add(uint32(uid))
	}
	return fmt.Sprintf("APPENDUID %d %s", placed.Validity, uids), nil
}

func (a *appending) release() {
	for _, m := range a.messages {
		m.Body.Release()
	}
	a.upload.Release()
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
	if a.metadata += mailbox.Charge(0, keywords); a.metadata > partBytes {
		return no("[LIMIT] Too many messages for one APPEND")
	}
	expected := c.Size
	if c.Catenate {
		expected = largest
	}
	all := mailbox.Usage{Bytes: a.bytes + mailbox.Charge(c.Size, keywords), Messages: int64(len(a.messages) + 1)}
	room, err := a.awaitUpload(a.bytes+expected, all)
	if err != nil {
		return err
	}
	var body backend.Body
	if c.Catenate {
		body, err = a.catenate(room - a.bytes)
	} else if body, err = a.write(a.in.Literal()); err == nil {
		a.in.EndLiteral()
	}
	if err != nil {
		return err
	}
	m := backend.NewMessage{Body: body, Flags: c.Flags, Date: time.Now()}
	if c.Date != nil {
		m.Date = *c.Date
	}
	a.messages, a.bytes = append(a.messages, m), a.bytes+mailbox.Charge(body.Size(), keywords)
	if body.Size() == 0 { // which is also how a client takes back the earlier ones
		return no("[CANNOT] A message can't be empty")
	}
	return nil
}

func (s *session) write(message io.Reader) (backend.Body, error) {
	return s.srv.opts.Store.Receive(s.ctx, s.turn.Upload(s.ctx, message, s.user.Quota))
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
	if a.upload, err = a.turn.Account().AwaitUpload(patience, size, room); err != nil {
		return 0, no("[LIMIT] The account is uploading too much at once; try again")
	}
	// Those that it waited for have taken room.
	room, err = a.roomFor(all)
	return room, cmp.Or(err, a.pace())
}

// roomFor returns what is left of the quota, or ErrOverQuota.
func (a *appending) roomFor(more mailbox.Usage) (int64, error) {
	if !hasQuota(a.owner) {
		return math.MaxInt64, nil
	}
	used, err := a.account.UsageAt(a.ctx, a.name)
	return cmp.Or(a.owner.Quota, math.MaxInt64) - used.Bytes, cmp.Or(err, a.quotaOf(a.owner).Check(used, more))
}
