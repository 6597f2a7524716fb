package merge_test

import (
	"fmt"
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// meteredKV counts the bytes that are read.
type meteredKV struct {
	memkv.KV
	read int
}

func (kv *meteredKV) Get(key []byte) []byte {
	value := kv.KV.Get(key)
	kv.read += len(value)
	return value
}

func (kv *meteredKV) Scan(from, to []byte, visit func(key, value []byte) bool) {
	kv.KV.Scan(from, to, func(key, value []byte) bool {
		kv.read += len(value)
		return visit(key, value)
	})
}

func (r race) open(name string) *ledger.Folder {
	f, err := r.a.OpenName(name)
	r.must(err)
	r.a.Ledger.Flush()
	return f
}

// fillAndEmptyTrash leaves two lines in a's log for each message.
func (r race) fillAndEmptyTrash(messages int) {
	id, sent, err := r.a.AddAll("Trash", make([]merge.Mail, messages), mailbox.Quota{})
	r.must(err)
	_, _, uids := r.a.Landed(id, sent)
	r.must(r.a.Remove(r.open("Trash").Ref(), uids))
	r.open("Trash")
}

// Bug RP3.
func TestTheLogOfAnOutageIsNotReadAgainForEachFolder(t *testing.T) {
	const folders = 50
	r, kv := newRace(t), new(meteredKV)
	r.a.Ledger = ledger.Open(kv, 3000)
	for i := range folders {
		r.must(r.a.Create(fmt.Sprint(i), ""))
		r.deliver(r.a, byte(1+i), fmt.Sprint(i))
	}
	r.fillAndEmptyTrash(4000)
	var first int
	r.a.Ledger, kv.read = ledger.Open(kv, 3000), 0
	for i := range folders {
		if f := r.open(fmt.Sprint(i)); f.Messages != 1 {
			t.Fatalf("folder %d shows %d messages", i, f.Messages)
		}
		if i == 0 {
			first = kv.read
		}
	}
	if kv.read > 5*first {
		t.Errorf("the first folder read %d bytes, and all of them %d", first, kv.read)
	}
}

// A verdict may number a message where it no longer is, after the log has been read for another folder.
func TestAViewDropsAMessageThatLeftEarlyInALongLog(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.moveAll(r.a, mailbox.Inbox, "Sent")
	r.fillAndEmptyTrash(1000)
	r.open("Drafts")
	junk := r.a.Ledger.Lookup("Junk")
	r.a.Ledger.PutEntry(junk, mailbox.Entry{UID: 1, ModSeq: 1, Message: mailbox.ID{'x'}})
	junk.Next = 2
	if r.open("Junk").Messages != 0 || r.open("Sent").Messages != 1 {
		t.Error("the message is not shown in Sent alone")
	}
}

// Bug RP11.
func TestAFolderThatIsLeftAloneForgetsTheUIDsThatVanishedInAnOutage(t *testing.T) {
	r, kv := newRace(t), new(memkv.KV)
	r.a.Ledger = ledger.Open(kv, 3000)
	trash := r.open("Trash")
	trash.ModSeq++
	for uid := range mailbox.UID(20_000) {
		r.a.Ledger.Vanish(trash, mailbox.Vanished{UID: 1 + uid, ModSeq: trash.ModSeq}, 0, 0)
	}
	r.a.Agree(r.a.Issue())
	for range 5 {
		r.a.Ledger.Flush()
		r.a.Ledger = ledger.Open(kv, 3000)
		for _, key := range kv.Due(math.MaxInt32) {
			r.a.Ledger.Expire(key, 0)
		}
	}
	if n := len(kv.Keys("")); n > 1100 {
		t.Errorf("an account with no mail has %d records", n)
	}
}

// Bug K87. The peer's birth is one that the pair dealt with after these records were copied.
func TestAResumedDiskKeepsNoTombstoneForARebuildThatIsOver(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	self := r.a.Self
	self.Births = merge.Births{Birth: 2, PeerBirth: 1, Fill: merge.Resumed}
	r.a.Begin(self)
	r.a.Stance = merge.Apart
	r.dispose("")
	if r.a.Ledger.Message(mailbox.ID{'x'}).Unheard != 0 {
		t.Error("the tombstone will never expire")
	}
}
