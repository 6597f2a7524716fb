package auth

import (
	"cmp"
	"strings"
)

// A hold ends only for a row that is known to be its owner's: by its id, by its password, or by a command.
// That a line says nothing of its owner, as after a hold by 1.0.0, lets nobody in.

// Anybody is the Claimant of an account that no row has had yet, and that the first one for its name is to get.
const Anybody = "anybody"

// Any other Claimant begins with one of these.
const (
	byID     = "id/"
	byDigest = "password/"
)

const noPassword = "none"

// PasswordDigest returns what tells the account's owner from another, where there is no id. An LDAP entry's name doesn't.
func (r Record) PasswordDigest() string {
	scheme, _ := cutScheme(r.Password)
	if r.Password == "" || scheme == bindScheme {
		return noPassword
	}
	return HashID(r.Password)
}

func (r Record) asClaimant() string {
	if r.ID != "" {
		return byID + r.ID
	}
	return byDigest + r.PasswordDigest()
}

// AwaitsAccept reports whether a hold is one that `account accept` settles.
func (h Hold) AwaitsAccept() bool { return h == OtherID || h == FormerID || h == OtherPassword }

// ForgetID has the account go to the row that it is on hold for, at the next listing that has that row.
// The earlier owners' ids still don't count, unless one of those is what it is on hold for.
func (r *Record) ForgetID() {
	r.ID, r.LastPassword = "", ""
	if r.Held == FormerID {
		r.FormerIDs = nil
	}
}

// AcceptedFor returns the account as ForgetID would have left it for a row that the peer has already let in.
func (r Record) AcceptedFor(row Record) Record {
	why := OtherID
	if row.ID == "" {
		why = OtherPassword
	}
	r = r.OnHold(why, row)
	r.ID, r.LastPassword, r.Claimant, r.FormerIDs = "", "", row.asClaimant(), row.FormerIDs
	return r
}

// Accepted reports whether the account is as ForgetID has left it.
func (r Record) Accepted() bool { return r.Held.AwaitsAccept() && r.ID == "" && r.LastPassword == "" }

// ExpectedID returns the id that the account's row must have, or "".
func (r Record) ExpectedID() string {
	if id, found := strings.CutPrefix(r.Claimant, byID); found && r.Accepted() {
		return id
	}
	return r.ID
}

// Recognises reports whether a row of the database may end the account's hold, if no id speaks against that.
// The password counts unless both have an id: one that the account had says nothing of a row without any.
func (r Record) Recognises(row Record) bool {
	switch {
	case r.Held == "" && r.LastPassword == "", r.Claimant == Anybody:
		return true
	case r.Accepted():
		return r.Claimant == "" || r.Claimant == row.asClaimant() // a command of 1.1.0 names none
	case row.ID != "" && len(r.OwnersIDs()) > 0:
		return true
	}
	return r.LastPassword != noPassword && r.LastPassword == row.PasswordDigest()
}

// OnHold returns the account on hold, with what will tell its owner. row is the database's for its name, or zero.
func (r Record) OnHold(why Hold, row Record) Record {
	switch {
	case r.Held == "" && r.FromDatabase:
		r.LastPassword, r.Claimant = r.PasswordDigest(), ""
	case r.Held == "" && r.ID == "", r.Claimant == Anybody:
		r.Claimant = Anybody
	case r.Accepted() && strings.HasPrefix(r.Claimant, byDigest):
		r.LastPassword = strings.TrimPrefix(r.Claimant, byDigest)
	default:
		r.ID, r.LastPassword = r.ExpectedID(), cmp.Or(r.LastPassword, noPassword)
	}
	switch {
	case r.Claimant == Anybody:
	case why.AwaitsAccept():
		r.Claimant = row.asClaimant()
	default:
		r.Claimant = ""
	}
	r.Held, r.Password, r.Listed, r.FromDatabase = why, "", Rules{}, true
	return r
}
