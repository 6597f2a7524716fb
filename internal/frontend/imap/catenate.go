package imap

import (
	"errors"
	"io"
	"net/url"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// catenation reads the parts of a CATENATE (RFC 4469) as one message, and the command as it goes.
type catenation struct {
	*appending
	size, room int64 // of the parts so far; what is left of the quota
	parts      int

	part io.Reader      // nil between parts
	body backend.Reader // that the part comes from; nil for a literal
	err  error
}

// catenate puts the message on disk.
func (a *appending) catenate(room int64) (backend.Body, error) {
	c := &catenation{appending: a, room: room}
	defer c.closeBody()
	body, err := a.write(c)
	if err != nil && c.err != nil && c.err != io.EOF {
		err = c.err // as the client is to hear it
	}
	return body, err
}

func (c *catenation) Read(p []byte) (n int, _ error) {
	for n == 0 && c.err == nil && len(p) > 0 {
		if c.part == nil {
			c.err = c.nextPart()
		} else if n, c.err = c.part.Read(p); c.err == io.EOF {
			if c.body == nil {
				c.in.EndLiteral()
			}
			c.closeBody()
			c.part, c.err = nil, nil
		}
	}
	return n, c.err
}

func (c *catenation) closeBody() {
	if c.body != nil {
		c.body.Close()
		c.body = nil
	}
}

// nextPart returns io.EOF after the last.
func (c *catenation) nextPart() error {
	part, more := command.NextPart(c.in, c.parts == 0)
	if c.parts++; c.in.Err() != nil {
		return c.in.Err()
	} else if !more {
		return io.EOF
	}
	var content message.Content
	if !part.Literal {
		var err error
		if content, err = c.openURL(part.URL); err != nil {
			return err
		}
		part.Size = content.Size
	}
	switch {
	case part.Size > c.srv.opts.Limits.MessageSize-c.size:
		return errTooBig
	case part.Size > c.room-c.size:
		return mailbox.ErrOverQuota
	}
	c.size += part.Size
	if err := c.claimUpload(); err != nil {
		return err
	}
	if c.part = content.Reader(); part.Literal {
		c.part = c.in.Literal()
	}
	return nil
}

// claimUpload raises the command's claim, as nobody knows a message's size before its last part.
func (c *catenation) claimUpload() error {
	all := c.bytes + c.size
	more := mailbox.Usage{Bytes: all, Messages: int64(len(c.messages) + 1)}
	var room int64
	var err error
	if _, needed := c.turn.Account().UploadClaim(all, c.bytes+c.room); c.upload.Try(needed) {
		room, err = c.roomFor(more) // others may have come and gone since the last part
	} else {
		room, err = c.awaitUpload(all, more)
	}
	c.room = room - c.bytes
	return err
}

var errNoSuchPart = errors.New("the URL names nothing")

func (c *catenation) openURL(text string) (message.Content, error) {
	content, err := c.findContent(text)
	for _, missing := range []error{errNoSuchPart, mailbox.ErrNoFolder, mailbox.ErrNoRight, mailbox.ErrGone, backend.ErrWithdrawn} {
		if errors.Is(err, missing) {
			return content, no("[BADURL " + printableURL(text) + "] There is no such message or part")
		}
	}
	return content, err
}

func (c *catenation) findContent(text string) (none message.Content, _ error) {
	u, ok := command.ParseURL(text)
	var folder backend.Ref
	switch {
	case !ok || u.Folder == "" && c.view == nil:
		return none, errNoSuchPart
	case u.Folder == "":
		folder = c.view.ref
	default:
		status, err := c.account.Status(c.ctx, mailbox.FolderName(u.Folder))
		if err != nil {
			return none, err
		}
		folder = status.Ref
	}
	entries, err := c.entries(folder, []mailbox.UID{u.UID})
	if err != nil {
		return none, err
	} else if len(entries) == 0 || u.Validity != 0 && u.Validity != folder.Validity {
		return none, errNoSuchPart
	}
	if c.body, err = c.open(new(opener), entries[0], nil); err != nil {
		return none, err
	}
	var content message.Content
	_, err = hold(c.session, func() (*message.Message, error) {
		m := message.New(c.body, entries[0].Size)
		m.OpenGlobal(c.rev2)
		return m, c.parsingMessages(func() (err error) {
			content, err = m.Section(u.Item.Section)
			return err
		})
	}, (*message.Message).Memory)
	if err == nil && !content.Exists() { // or the message would go out without its attachment
		err = errNoSuchPart
	}
	return content.Slice(u.Item.Offset, u.Item.Length), err
}

// printableURL escapes what can't stand in a response code.
func printableURL(text string) string {
	if text == "" {
		return `""`
	}
	var out strings.Builder
	for i := range len(text) {
		if c := text[i]; c <= ' ' || c > '~' || c == ']' {
			out.WriteString(url.PathEscape(text[i : i+1]))
		} else {
			out.WriteByte(c)
		}
	}
	return out.String()
}
