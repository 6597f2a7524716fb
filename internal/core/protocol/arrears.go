package protocol

import "twinbox.dev/twinbox/internal/core/codec"

// A side's witness knows whether it has answered for changes that its peer lacks. If the whole machine is lost, only the
// peer can know: from notices whose changes never came, or from a hello whose backlog never did. What a stand-in on a third
// machine keeps doesn't count, as that is read. See journal/a-loss-is-never-ok.md.

// Arrears is what a side knows of the changes that its peer has answered for, and that have not come.
type Arrears struct {
	// Open says that the peer's present disk may have some. That is no loss while it may come back.
	Open bool
	// Lost is those of its earlier machines, until one is back or the operator gives them up.
	Lost Missed
}

// Code implements codec.Record.
func (a *Arrears) Code(c *codec.Coder) {
	codec.Bool(c, 1, &a.Open)
	codec.Bool(c, 2, &a.Lost.Changes)
	codec.Nested(c, 3, &a.Lost.In)
}

// Forfeited reports whether some are on a machine that is lost. peerGone is Disk.PeerGone.
func (a Arrears) Forfeited(peerGone bool) bool { return a.Lost.Any() || a.Open && peerGone }

// GiveUp is the operator's word that those will not come.
func (a *Arrears) GiveUp(peerGone bool) { a.Lost, a.Open = Missed{}, a.Open && !peerGone }

// SettledBy reports whether all that is lost is on a machine's disk.
func (a Arrears) SettledBy(former *Disk) bool { return a.Lost.Any() && a.Lost.IsOn(former) }

// meetArrears returns ours after a meeting, at which the peer has taken a birth or not.
func meetArrears(ours, theirs *Hello, reborn bool) Arrears {
	a := ours.Arrears
	known := Missed{Changes: true, In: ours.PeerPosition()}
	if a.Open && reborn && !known.IsOn(&theirs.Disk) {
		if a.Open = false; !theirs.isPresentMachineOf(&ours.Disk) { // whose witness knows better
			a.Lost = a.Lost.Plus(known)
		}
	}
	if a.SettledBy(&theirs.Disk) {
		a.Lost, a.Open = Missed{}, true
	}
	a.Open = a.Open || theirs.Owes
	return a
}

// Stored returns how much of the peer's log an account has, on the link of its present step.
func Stored(a *Account) uint64 { return a.received }

// Notice returns the one that a call's answer rests on, or nil if it changed nothing that the peer may lack.
func (c *Call) Notice() *Signal {
	if c.stored {
		return nil
	}
	notice := noticeFor(c)
	notice.Late = c.isMail() // it has been answered for
	return notice
}
