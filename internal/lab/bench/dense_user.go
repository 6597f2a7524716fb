package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// sessionCommands is how many a session sends, on average, before another takes its place.
	sessionCommands = 50
	// One user in idlesEvery is in IDLE between commands.
	idlesEvery = 3
)

// A denseUser is one session after another, in accounts that no other user opens. So it knows what each answer must be.
type denseUser struct {
	run    *denseRun
	number int

	account int
	side    wire.Side
	session *client.IMAP // nil between two
	kills   [2]int64     // of each side, before it began
	idling  bool
	listed  []listedMessage
	spell   spell // in which it last listed
}

type listedMessage struct {
	token mail.Token
	uid   uint32
}

// An unsureEdit got no answer, or crossed with a promotion of its message. That message is not touched again.
type unsureEdit struct {
	account int
	before  tally.Entry
}

func newDenseUser(run *denseRun, number int) *denseUser { return &denseUser{run: run, number: number} }

// work goes on until an answer is wrong, or a calm pair gives a stale one or none.
func (u *denseUser) work(stop context.Context) error {
	defer u.hangUp()
	d := u.run
	every := time.Duration(float64(d.Sessions) / d.Commands * float64(time.Second))
	// Each keeps to a beat of its own, or all would be in step after a fault had held them up.
	beat := time.Now().Add(-time.Duration(d.rig.intN(int(every))))
	for load.Sleep(stop, every-time.Since(beat)%every) == nil {
		began, spell := time.Now(), d.now()
		err := d.live.unlessHeld(func() error {
			defer d.commands.add(began)
			return u.act(spell)
		})
		if err == nil {
			continue
		}
		u.hangUp()
		wasCalm := spell.kind() == calm && !d.linkHasEnded(stop) && spell == d.now()
		killed := u.kills[u.side] != d.kills[u.side].Load() // the client may have slept through that fault
		if errors.Is(err, errWrong) || wasCalm && !killed {
			return fmt.Errorf("the client of %s on side %v: %w", d.rig.user(u.account), u.side, err)
		}
		if _, refused := errors.AsType[client.Refusal](err); refused {
			d.refusals.Add(1)
		}
	}
	return nil
}

func (u *denseUser) act(now spell) (err error) {
	if u.idling {
		u.idling = false
		end := u.time("DONE")
		_, err := u.session.Done()
		end()
		if err != nil {
			return err
		}
	}
	if err := u.anyCommand(now); err != nil || u.number%idlesEvery != 0 {
		return err
	}
	defer u.time("IDLE")()
	_, err = u.session.Idle()
	u.idling = true
	return err
}

func (u *denseUser) do(command string) (client.Result, error) {
	defer u.time(command)()
	return do(u.session, command)
}

func (u *denseUser) login() (err error) {
	defer u.time("LOGIN")()
	u.session, err = u.run.rig.login(u.side, u.account)
	return err
}

// anyCommand lists the newest mail or changes a message once in ten times each, reads a message or its flags twice each, and else polls.
func (u *denseUser) anyCommand(now spell) error {
	r := u.run.rig
	if u.session == nil || r.intN(sessionCommands) == 0 {
		if err := u.connect(now); err != nil {
			return err
		}
		return u.list(now)
	}
	roll := r.intN(10)
	e, found := u.anyMessage(now)
	switch {
	case roll == 0:
		return u.list(now)
	case roll == 1 && found:
		return u.change(e, now)
	case roll < 4 && found:
		return u.fetch(e, "FLAGS BODY.PEEK[]")
	case roll < 6 && found:
		return u.fetch(e, "FLAGS")
	}
	_, err := u.do("NOOP")
	return err
}

// connect logs in to one of the user's accounts. During a fault it tries both sides.
func (u *denseUser) connect(now spell) (err error) {
	d := u.run
	u.hangUp()
	u.kills = [2]int64{d.kills[wire.A].Load(), d.kills[wire.B].Load()}
	own := (d.Mailboxes - u.number + d.Sessions - 1) / d.Sessions
	u.account = u.number + d.Sessions*d.rig.intN(own)
	u.side = d.anySide(u.account)
	err = u.login()
	if err != nil && now.kind() != calm {
		u.side = u.side.Other()
		err = u.login()
	}
	if err == nil {
		d.sessions[u.side].Add(1)
	}
	return err
}

func (u *denseUser) hangUp() {
	if u.session != nil {
		u.session.Close()
		u.run.sessions[u.side].Add(-1)
	}
	u.session, u.idling = nil, false
}

// expected returns the tally's entry for a message of the inbox.
func (u *denseUser) expected(token mail.Token) (e tally.Entry, there bool) {
	e, there = u.run.rig.tally.Entry(u.account, token)
	return e, there && e.Folder == tally.Inbox
}

func (d *denseRun) isUnsure(token mail.Token) bool {
	_, unsure := d.unsure.Load(token)
	return unsure
}

// list selects the inbox, which must have all that has been acknowledged, and reads its newest headers.
func (u *denseUser) list(now spell) error {
	d := u.run
	u.listed, u.spell = nil, now
	sure := slices.DeleteFunc(d.rig.tally.Entries(u.account), func(e tally.Entry) bool { return e.Folder != tally.Inbox || d.isUnsure(e.Token) })
	least := len(sure) - int(d.delivering[u.account].Load())
	opened, err := u.do("SELECT INBOX")
	count := int(opened.Folder().Messages)
	switch {
	case err == nil && count < least && now.kind() == calm:
		return fmt.Errorf("%w: the inbox has %d messages, and not %d", tally.ErrBehind, count, least)
	case err != nil || count == 0:
		return err
	}
	fetched, err := u.do(fmt.Sprintf("FETCH %d:%d %s", max(1, count-screenful+1), count, tokenItem))
	for token, uid := range uidsOf(fetched) {
		if err := d.shown.note(u.account, opened.Folder().UIDValidity, uid, token); err != nil {
			return err
		}
		_, there := u.expected(token)
		if !there && !d.isUnsure(token) && now.kind() == calm {
			return fmt.Errorf("%w: UID %d is message %d, which has left the inbox or is someone else's", tally.ErrBehind, uid, token)
		}
		u.listed = append(u.listed, listedMessage{token, uid})
	}
	return err
}

// anyMessage picks a listed one whose UID must still be good: both sides had it from the start, or nothing has been promoted since the listing.
func (u *denseUser) anyMessage(now spell) (e tally.Entry, found bool) {
	if len(u.listed) == 0 {
		return e, false
	}
	m := u.listed[u.run.rig.intN(len(u.listed))]
	e, there := u.expected(m.token)
	good := e.UID != 0 || u.spell == now && now.kind() != mending
	e.UID = m.uid
	return e, there && good && !u.run.isUnsure(m.token)
}

func (u *denseUser) fetch(e tally.Entry, items string) error {
	fetched, err := u.do(fmt.Sprintf("UID FETCH %d (%s)", e.UID, items))
	if err != nil {
		return err
	}
	err = fmt.Errorf("%w: UID %d is not there with the flags %v", tally.ErrBehind, e.UID, e.Flags.Names())
	for _, m := range fetched.Messages() {
		if len(m.Body) > 0 {
			token, damage := u.run.rig.tally.Source(e.Token).Check(m.Body)
			if damage != nil || token != e.Token {
				return fmt.Errorf("%w: UID %d was message %d, and is now %d (%v)", errWrong, e.UID, e.Token, token, damage)
			}
		}
		if m.UID == e.UID && tally.ParseFlags(m.Flags) == e.Flags {
			err = nil
		}
	}
	return err
}

func (u *denseUser) change(e tally.Entry, now spell) error {
	d := u.run
	before, _ := u.expected(e.Token)
	edit, _ := d.rig.anyEdit(u.account, &e)
	var err error
	for i := 0; i < len(edit) && err == nil; i++ {
		_, err = u.do(edit[i])
	}
	if err != nil || before.UID == 0 && d.now() != now {
		d.unsure.Store(e.Token, unsureEdit{u.account, before})
	} else {
		d.rig.edited.Add(1)
	}
	return err
}

// settleUnsure takes back each unsure edit that side a has not made. Both sides must then agree with the tally.
func (d *denseRun) settleUnsure() error {
	count := 0
	for _, value := range d.unsure.Range {
		count++
		edit := value.(unsureEdit)
		copies, err := d.rig.read(edit.account)
		if err != nil {
			return err
		}
		for _, e := range copies[wire.A].Entries {
			// An expunge may have got as far as \Deleted.
			if e.Token == edit.before.Token && e.Folder == tally.Inbox && e.Flags&^tally.Other == edit.before.Flags {
				e.UID = edit.before.UID
				d.rig.tally.Restore(edit.account, e)
			}
		}
	}
	d.rig.figures.add("unsure_changes", count)
	return nil
}
