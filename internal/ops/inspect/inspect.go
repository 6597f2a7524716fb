// Package inspect shows support what a side holds of an account, without being a client of it.
package inspect

import (
	"cmp"
	"context"
	"fmt"
	"mime"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/message"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// MaxLimit bounds the lists of an answer.
const MaxLimit = 10_000

// Request names an account and, to list its messages too, a folder.
type Request struct {
	Account string `json:"account"`
	Folder  string `json:"folder"`
	Limit   int    `json:"limit"` // on messages and on promotions; the newest are kept
}

// Pair is side a's answer and side b's.
type Pair struct {
	Account string  `json:"account"`
	Sides   [2]Side `json:"sides"`
}

// Has reports whether either side lists a folder.
func (p Pair) Has(folder string) bool {
	return slices.ContainsFunc(slices.Concat(p.Sides[0].Folders, p.Sides[1].Folders), func(f Folder) bool { return f.Name == folder })
}

// Side is one side's records.
type Side struct {
	Side    string `json:"side"`
	Error   string `json:"error,omitempty"` // why it could not be asked
	Home    bool   `json:"home"`
	Pending int64  `json:"pending_changes"` // that the peer has not stored
	// The account's messages that both sides list, and whose bodies have yet to come here, or to reach the peer.
	Awaited int64 `json:"bodies_awaited"`
	Owed    int64 `json:"bodies_owed"`

	Folders    []Folder    `json:"folders"`
	Promotions []Promotion `json:"promotions"` // oldest first
	Omitted    int         `json:"omitted_promotions"`
	Messages   []Message   `json:"messages,omitempty"`
	// UIDs are the newest MaxLimit of that folder, whatever the limit, as ranges in rising order.
	UIDs [][2]mailbox.UID `json:"uid_ranges,omitempty"`
}

// Folder is a view.
type Folder struct {
	Name     string         `json:"name"`
	Validity uint32         `json:"uidvalidity"`
	Next     mailbox.UID    `json:"uidnext"`
	ModSeq   mailbox.ModSeq `json:"highestmodseq"`
	Messages uint32         `json:"messages"`
	Digest   string         `json:"digest"`
	// Unnumbered is mail that is safe here, and gets its UID when a client looks or the sides meet.
	Unnumbered  int64 `json:"unnumbered"`
	ServedAlone bool  `json:"served_alone"`
}

// Promotion says where the message went that a withdrawn UID meant.
type Promotion struct {
	At     time.Time   `json:"at"`
	Folder string      `json:"folder"`
	Old    mailbox.UID `json:"old_uid"`
	Reason string      `json:"reason"`
	// Where it is now, which may be after a move or another promotion. Both are empty if it has been deleted.
	NowIn string      `json:"now_in"`
	New   mailbox.UID `json:"new_uid"`
}

// Message is one entry of the folder that was asked for.
type Message struct {
	UID     mailbox.UID `json:"uid"`
	Was     mailbox.UID `json:"was,omitempty"` // before its last promotion
	ID      string      `json:"id"`            // the same on both sides, through moves and promotions
	Date    time.Time   `json:"date"`
	Size    int64       `json:"size"`
	Flags   []string    `json:"flags"`
	Subject string      `json:"subject"`
}

// Look reads this side's records.
func Look(ctx context.Context, r *replica.Replica, q Request) (Side, error) {
	self, limit := r.Status().Side, min(max(q.Limit, 1), MaxLimit)
	side := Side{Side: self.String(), Home: mailbox.Home(q.Account) == self}
	var entries []mailbox.Entry
	was := map[mailbox.ID]mailbox.UID{}
	err := r.Peek(q.Account, func(l *ledger.Ledger) {
		side.Pending, side.Folders = l.Backlog.Changes, folders(l)
		side.Awaited, side.Owed = l.Missing().Messages, l.PeerMisses().Messages
		all := slices.DeleteFunc(l.Promotions(), func(p ledger.Promotion) bool { return p.Message == mailbox.ID{} }) // the peer names those
		slices.SortStableFunc(all, func(a, b ledger.Promotion) int { return cmp.Compare(a.At, b.At) })
		if q.Folder != "" {
			f := l.Lookup(q.Folder)
			all = slices.DeleteFunc(all, func(p ledger.Promotion) bool { return f == nil || p.Folder != f.ID() })
			entries, side.UIDs = newest(l, f, limit)
		}
		side.Omitted = max(0, len(all)-limit)
		for i, p := range all {
			if was[p.Message] = p.UID; i >= side.Omitted {
				side.Promotions = append(side.Promotions, follow(l, p))
			}
		}
	})
	for _, e := range entries {
		side.Messages = append(side.Messages, Message{UID: e.UID, Was: was[e.Message], ID: e.Message.String(),
			Date: time.Unix(e.Date, 0).UTC(), Size: e.Size, Flags: e.Flags, Subject: subject(ctx, r, e)})
	}
	return side, err
}

func folders(l *ledger.Ledger) (all []Folder) {
	for _, f := range l.Folders() {
		if f.Name != "" || f.Fact.Exists {
			all = append(all, Folder{Name: name(f), Validity: f.Validity, Next: f.Next, ModSeq: f.ModSeq, Messages: f.Messages,
				Digest: fmt.Sprintf("%016x", f.Digest), Unnumbered: max(0, f.Holds-int64(f.Messages)),
				ServedAlone: f.Served > l.Confirmed})
		}
	}
	slices.SortFunc(all, func(a, b Folder) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

func name(f *ledger.Folder) string { return cmp.Or(f.Name, f.Fact.Name) }

func newest(l *ledger.Ledger, f *ledger.Folder, limit int) (_ []mailbox.Entry, ranges [][2]mailbox.UID) {
	if f == nil {
		return nil, nil
	}
	var uids []mailbox.UID
	for it := l.Index(f)[ledger.All].ReverseIterator(); it.HasNext() && len(uids) < MaxLimit; {
		uids = append(uids, mailbox.UID(it.Next()))
	}
	slices.Reverse(uids)
	for i, uid := range uids {
		if i == 0 || uid != uids[i-1]+1 {
			ranges = append(ranges, [2]mailbox.UID{uid})
		}
		ranges[len(ranges)-1][1] = uid
	}
	return l.Find(f, uids[max(0, len(uids)-limit):]), ranges
}

func follow(l *ledger.Ledger, p ledger.Promotion) Promotion {
	out := Promotion{At: time.Unix(p.At, 0).UTC(), Folder: name(l.Folder(p.Folder)), Old: p.UID,
		Reason: "both sides served the folder while apart"}
	if p.Why == mailbox.LostDisk {
		out.Reason = "a disk was lost that may have served the folder"
	} else if p.Why == mailbox.NoBody {
		out.Reason = "the message could not be read"
	} else if p.Why == mailbox.PeerNoBody {
		out.Reason = "the other side could not read the message"
	}
	if m := l.Message(p.Message); m != nil && !m.Gone {
		out.NowIn, out.New = name(l.Folder(m.Folder)), m.UIDIn(m.Folder)
	}
	return out
}

func subject(ctx context.Context, r *replica.Replica, e mailbox.Entry) string {
	const unreadable, longest = "(unreadable)", 200
	body, err := r.Read(ctx, e.Content)
	if err != nil {
		return unreadable
	}
	defer body.Close()
	envelope, err := message.New(body, e.Size).Envelope()
	if err != nil {
		return unreadable
	} else if envelope.Subject == nil {
		return ""
	}
	text := *envelope.Subject
	if decoded, err := new(mime.WordDecoder).DecodeHeader(text); err == nil {
		text = decoded
	}
	return fmt.Sprintf("%.*s", longest, text)
}
