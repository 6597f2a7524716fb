package imap

import (
	"errors"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/frontend/imap/command"
)

// A change waits for both sides' disks. So STOREs or APPENDs that a client has sent one behind the other make a run:
// they are all read, then all carried out, and then all answered, which takes one or two such waits in all.
// The answers are those that each would have got by itself (RFC 9051, section 5.5).
const (
	longestRun = 256 // commands, or messages that they change
	// A message this large is worth a wait of its own, and those before it shouldn't wait while it arrives.
	largestInRun = 1 << 20
)

// run is the commands that have been read, and that have yet to be carried out.
type run struct {
	commands []queued
	named    *roaring.Bitmap // the messages that its STOREs change
	text     int             // how long the commands are. No claim covers a run, so it waits for the client only while that is short.
}

type queued struct {
	tag   string
	cmd   command.Command
	began time.Time
	carry carry
}

// carry makes a command's change without waiting. answer then waits, and says all but the tagged response.
// As an error, it is how a command asks for a place in the run.
type carry func() (answer func() (code string, err error), err error)

func (carry) Error() string { return "the command has yet to be carried out" }

// joinsRun reports whether a command may be read to its end before those of the run are carried out.
func (s *session) joinsRun(cmd command.Command) bool {
	if len(s.run.commands) == 0 || cmd.Name != s.run.commands[0].cmd.Name {
		return false
	}
	switch c := cmd.Args.(type) {
	case command.Store:
		uids := s.view.match(c.Set, cmd.UID)
		return storesInRun(c, uids) && s.view.unlisted(c.Set, cmd.UID).IsEmpty() && s.run.named.GetCardinality() < longestRun && !uids.Intersects(s.run.named)
	case command.Append:
		return c.First.Size <= largestInRun && s.in.LiteralComesUnasked()
	}
	return false
}

// enqueue adds a command to the run, and ends that unless the next one is here already.
func (s *session) enqueue(q queued) {
	s.run.commands = append(s.run.commands, q)
	s.run.text += s.in.Size()
	if len(s.run.commands) == longestRun || s.run.text > freeCommand || time.Since(s.run.commands[0].began) > checkEvery || !s.nextHasCome() {
		s.finishRun(false)
	}
}

// nextHasCome reports whether the first line of another command can be read without waiting.
func (s *session) nextHasCome() bool {
	s.conn.impatient = true
	defer func() { s.conn.impatient = false }()
	return s.in.HasLine()
}

// finishRun carries out and answers the run's commands. more says that a later one has been read.
func (s *session) finishRun(more bool) {
	commands := s.run.commands
	if s.run = (run{}); len(commands) == 0 {
		return
	}
	if len(commands) > 1 || more {
		s.account.Begin() // they have all come by now, so they can count as one
	}
	answers, refusals := make([]func() (string, error), len(commands)), make([]error, len(commands))
	for i, q := range commands {
		answers[i], refusals[i] = q.carry()
	}
	for i, q := range commands {
		code, err := "", refusals[i]
		if err == nil {
			code, err = answers[i]()
		}
		// Only the last STORE follows the folder, or it would tell of the later ones' flags.
		last := i == len(commands)-1
		if err == nil && s.view != nil && (last || q.cmd.Name != "STORE") {
			err = s.update(q.cmd, more || !last || s.pipelined())
		}
		s.answer(q.tag, q.cmd, code, err)
		s.srv.opts.MailLog.Command(q.cmd.Name, time.Since(q.began), err)
	}
}

// wantsRun returns what a command has left for the run to do, or nil.
func wantsRun(err error) carry {
	c, _ := errors.AsType[carry](err)
	return c
}
