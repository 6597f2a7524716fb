package machines

import (
	"errors"
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/clock"
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A machine that is told at a visit that it was replaced (see protocol's machine.go) hands over its log:
// a hand-over and the bodies that it needs, which the host answers with yes once they are durable, and then the next.
// Facts cross before bodies, so the host may also lack bodies for facts that it has confirmed. Those it is offered, and picks from.
// The host's disk may be lost before the successor has any of that. So each visit asks whether it has still heard what it took,
// and ends with the question whether both disks have it all. Only then is the machine no longer needed.

const (
	changesAtOnce = 64
	bodyFrame     = 256 << 10 // a body is several, and then an empty one
)

// handOver is a part of one account's log, or an offer of some of its bodies.
type handOver struct {
	account string
	changes []merge.Change
	offer   []offered
	// deleted are the messages that have the offered bodies, if those are from the bin.
	deleted []ledger.Binned
	// rescuable are the bodies of mail that the changes have moved. The host may have deleted it meanwhile.
	rescuable []offered
	// unreadable are bodies that the changes need, and that don't follow. The pair names that mail as lost, unless it has them.
	unreadable []offered
	// clock says which of the changes' dates may be wrong.
	clock clock.Record
	// former, in place of all those, says that the machine was late and has handed over all its mail.
	former *protocol.Disk
	// taken, in place of them too, asks whether the host has heard the last line that the account has handed over.
	taken *ledger.Position
	// ends, in place of them too, asks whether both of the pair's disks have all that the host has.
	ends bool
	// Only a spare sends these. The host answers with a byte for each message that it lists, or with the account's tree.
	listed    []merge.Change
	wantsTree bool
	// Only a spare sends these too; see admission.go. isLog says that changes has more than its mail.
	isLog     bool
	weighed   []merge.Change
	asksLeave bool
	commands  int
	// forks, in place of all else, says that the visit goes on in branches. It has no answer.
	forks bool
}

// bodies returns those that follow the hand-over, in order.
func (b *handOver) bodies() (ids []mailbox.ContentID) {
	for _, ch := range b.changes {
		if ch.NeedsBody() && !slices.Contains(b.unreadable, offered{ch.Message.Content}) {
			ids = append(ids, ch.Message.Content)
		}
	}
	for _, o := range b.rescuable {
		ids = append(ids, o.content)
	}
	return ids
}

func (b *handOver) Code(c *codec.Coder) {
	codec.String(c, 1, &b.account)
	codec.List(c, 2, &b.changes)
	codec.List(c, 3, &b.offer)
	codec.List(c, 4, &b.rescuable)
	codec.List(c, 5, &b.unreadable)
	codec.Nested(c, 20, &b.clock)
	codec.Optional(c, 30, &b.former)
	codec.Optional(c, 31, &b.taken)
	codec.Bool(c, 32, &b.ends)
	codec.List(c, 33, &b.listed)
	codec.Bool(c, 34, &b.wantsTree)
	codec.List(c, 40, &b.deleted)
	codec.Bool(c, 203, &b.isLog)
	codec.List(c, 204, &b.weighed)
	codec.Bool(c, 205, &b.asksLeave)
	codec.Int(c, 206, &b.commands)
	codec.Bool(c, 207, &b.forks)
}

type offered struct{ content mailbox.ContentID }

func (o *offered) Code(c *codec.Coder) { codec.Array(c, 1, o.content[:]) }

func (r *Machines) visitAsReplaced(v visit, asked *protocol.Disk, told *dismissal) error {
	for _, name := range told.bodiless { // first, so that status never says that all has been handed over
		r.engine.Nudge(name, func(in replica.Account) {
			in.Ledger.PeerLacks.Messages = max(in.Ledger.PeerLacks.Messages, min(1, in.Ledger.Messages))
		})
	}
	stands, err := r.engine.UnlessChanged(asked, func(disk replica.LockedDisk) error { return disk.Retire(&told.host) })
	if err != nil || !stands {
		return err
	}
	r.noteHeard(asked, &told.host)
	r.noteHost(&told.host)
	r.outlasts.Store(protocol.Outlasts(asked, &told.host))
	if err := r.offerAll(); err != nil {
		return err
	}
	err = v.eachListed(r.ctx, r.store.Dirty, func(v *peer.Visit, q store.Queued) error {
		if err := r.handOverAccount(v, q.Account); err != nil || q.PeerLacks.Messages == 0 {
			return err
		}
		return r.offerBodies(v, q.Account)
	})
	if err != nil {
		return err
	}
	if err := r.sayAllIsHandedOver(v.Visit); err != nil {
		return err
	}
	onBoth, err := r.handOverBins(v, told)
	if !onBoth {
		return err
	}
	return r.askIfNeeded(v.Visit)
}

// askIfNeeded ends a visit, and notes whether this machine may be switched off.
func (r *Machines) askIfNeeded(v *peer.Visit) error {
	select {
	case <-r.store.Counted():
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
	if q := r.store.Queue(); q.Changes+q.Messages > 0 || r.outlasts.Load() {
		r.handedOver.Store(false)
		return nil
	}
	if err := v.Send(codec.Append(nil, &handOver{ends: true})); err != nil {
		return err
	}
	onBoth, err := hear(v)
	if r.handedOver.Store(onBoth); onBoth {
		r.receipt.Store(new(time.Now()))
	}
	return err
}

// offerBodies offers all of an account's, as we know only how many the host lacked.
func (r *Machines) offerBodies(v *peer.Visit, name string) error {
	var all []mailbox.ContentID
	r.handedOver.Store(false)
	if err := r.engine.Peek(name, func(l *ledger.Ledger) { all = l.Contents() }); err != nil {
		return err
	}
	for ids := range slices.Chunk(all, changesAtOnce) {
		b := handOver{account: name}
		for _, id := range ids {
			b.offer = append(b.offer, offered{id})
		}
		if taken, err := r.makeOffer(v, &b); !taken {
			return err
		}
	}
	r.engine.Nudge(name, func(in replica.Account) { in.Ledger.ForgetPeerMisses() })
	return r.store.Sync()
}

// makeOffer sends the bodies that the host picks. It answers with a byte for each, or with no.
func (r *Machines) makeOffer(v *peer.Visit, b *handOver) (taken bool, _ error) {
	if err := v.Send(codec.Append(nil, b)); err != nil {
		return false, err
	}
	wanted, err := v.Receive()
	if err != nil || len(wanted) != len(b.offer) {
		return false, err
	}
	for i, o := range b.offer {
		if wanted[i] != 0 {
			if err := r.supply(v, b.account, o.content); err != nil {
				return false, err
			}
		}
	}
	return hear(v)
}

// supply says whether we have a sound copy, and sends it if so.
func (r *Machines) supply(v *peer.Visit, account string, id mailbox.ContentID) error {
	sound, err := r.canHandOver(account, id)
	if err != nil {
		return err
	}
	if err := say(v, sound); err != nil || !sound {
		return err
	}
	return r.sendBody(v, id)
}

// canHandOver reads a body through, as one that is damaged must not hold back the rest.
func (r *Machines) canHandOver(account string, id mailbox.ContentID) (bool, error) {
	err := r.readBody(id, func([]byte) error { return nil })
	if body.Absent(err) || errors.Is(err, body.ErrAway) {
		r.log.Error("can't hand over a message: if the other side never had it, it is lost", "account", account, "content", id, "error", err)
		if body.WasStored(r.opts.Bodies, id) {
			r.unreadable.Store(true)
		}
		return false, nil
	}
	return err == nil, err
}

func (r *Machines) sendBody(v *peer.Visit, id mailbox.ContentID) error {
	return errors.Join(r.readBody(id, v.Send), v.Send(nil))
}

// handOverAccount hands over one account's log, unless the host can't take it now.
func (r *Machines) handOverAccount(v *peer.Visit, name string) error {
	a := r.acquire(name)
	defer a.release()
	if err := a.reclaimUnheard(v); err != nil {
		return err
	}
	for {
		b, through := handOver{account: name, clock: r.engine.ReadClock().Record}, uint64(0)
		ticket, err := a.step(func(in replica.Account) {
			if in.Standing.Replaced && in.Ledger.Stored < in.Ledger.Own {
				b.changes, through = in.Rules.LateChangesAfter(in.Ledger.Stored, changesAtOnce)
			}
		})
		if err != nil || len(b.changes) == 0 {
			return err
		}
		if err := r.store.Wait(ticket); err != nil {
			return err
		}
		r.handedOver.Store(false)
		if err := r.sendHandOver(v, b); err != nil {
			return err
		}
		if taken, err := hear(v); !taken {
			return err
		}
		if ticket, err = a.step(func(in replica.Account) { in.Ledger.NoteHandOver(through, b.changes[len(b.changes)-1].Position) }); err != nil {
			return err
		}
		r.store.After(ticket, func() {})
	}
}

// reclaimUnheard goes back to the start of what has been handed over, unless the host still has it. It passes over what it has heard.
func (a *account) reclaimUnheard(v *peer.Visit) error {
	var last ledger.Position
	if _, err := a.step(func(in replica.Account) { last = in.Ledger.HandOver.Last }); err != nil || last.Seq == 0 {
		return err
	}
	if err := v.Send(codec.Append(nil, &handOver{account: a.name, taken: &last})); err != nil {
		return err
	}
	if heard, err := hear(v); heard || err != nil {
		return err
	}
	_, err := a.step(func(in replica.Account) { in.Ledger.Reclaim() })
	return err
}

func (r *Machines) sendHandOver(v *peer.Visit, b handOver) error {
	for _, ch := range b.changes {
		m := ch.Message
		if m == nil || m.Gone || m.Lost() || !ch.Creates && m.LastMove() == 0 {
			continue
		}
		switch sound, err := r.canHandOver(b.account, m.Content); {
		case err != nil:
			return err
		case !sound && ch.Creates:
			b.unreadable = append(b.unreadable, offered{m.Content})
		case sound && !ch.Creates && !slices.Contains(b.rescuable, offered{m.Content}):
			b.rescuable = append(b.rescuable, offered{m.Content})
		}
	}
	if err := v.Send(codec.Append(nil, &b)); err != nil {
		return err
	}
	for _, id := range b.bodies() {
		if err := r.sendBody(v, id); err != nil {
			return err
		}
	}
	return nil
}

func (r *Machines) readBody(id mailbox.ContentID, use func([]byte) error) error {
	r.reading <- struct{}{}
	defer func() { <-r.reading }()
	opened, err := r.opts.Bodies.Read(id)
	if err != nil {
		return err
	}
	defer opened.Close()
	buffer := make([]byte, bodyFrame)
	for at := int64(0); ; at += bodyFrame {
		n, err := opened.ReadAt(buffer, at)
		if err == io.EOF {
			err = nil
		}
		if err == nil && n > 0 {
			err = use(buffer[:n])
		}
		if err != nil || n < bodyFrame {
			return err
		}
	}
}

// offerAll has a replaced machine that is late put all its mail into its log, which an account does in its first step.
func (r *Machines) offerAll() error {
	gap := r.engine.Standing().Late
	if gap == 0 {
		return nil
	}
	if err := replica.Each(r.ctx, r.store.Accounts, func(q store.Queued) error {
		if err := r.store.Admit(); err != nil {
			return err
		}
		_, err := r.engine.Step(q.Account, func(replica.Account) {})
		return err
	}); err != nil {
		return err
	}
	return r.engine.UpdateDisk(func(d *protocol.Disk) { d.NoteOffered(gap) })
}

// sayAllIsHandedOver ends a late machine's visit, if that is so.
func (r *Machines) sayAllIsHandedOver(v *peer.Visit) error {
	disk, q := r.store.Disk(), r.store.Queue()
	if disk.Gaps.Offered == 0 || q.Changes+q.Messages > 0 {
		return nil
	}
	if err := v.Send(codec.Append(nil, &handOver{former: &disk})); err != nil {
		return err
	}
	_, err := hear(v)
	return err
}
