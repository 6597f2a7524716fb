package imap

import (
	"cmp"
	"hash/maphash"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/message"
)

// THREAD follows RFC 5256, section 3. Nothing here recurses, as strangers decide how deep a thread is.

// node is an index in forest.nodes.
type node int32

// top is the parent of every thread.
const top node = 0

// threadNode is a message, or a dummy: one that is only referred to.
type threadNode struct {
	uid     mailbox.UID // 0 for a dummy
	parent  node
	first   node // its first child and its next sibling, once those are in order
	next    node
	kids    int32 // how many children it has, while messages are added
	reply   bool
	sent    int64
	subject subject
}

// subject is a hash that stands for a base subject, since threads only ask whether two are the same.
type subject uint64

const noSubject subject = 0

var subjectSeed = maphash.MakeSeed()

func subjectOf(base string) subject {
	if base == "" {
		return noSubject
	}
	return subject(maphash.String(subjectSeed, base))
}

const nodeMemory = 100 // with its place in forest.byID

// maxDummies keeps a small account from making a forest as large as the largest folder's: each message can name 64 others.
const maxDummies = 1 << 20

// forest is the threads of one command.
type forest struct {
	nodes []threadNode
	byID  map[message.MessageID]node // nil if references don't count
	pace  func() error
	steps uint
	err   error
}

func (s *session) thread(c command.Thread, byUID bool) (code string, _ error) {
	found := new(hits)
	if err := s.find(c.Search, found); err != nil {
		return "", err
	}
	n := found.uids.GetCardinality()
	f, err := withRows(s, func() (*forest, error) { return s.plant(&found.uids, c.ByReferences) })
	if err != nil {
		return "", err
	}
	f.byID = nil // to make room for the subjects
	byDate := f.messagesByDate()
	found.leftOut = found.leftOut || uint64(len(byDate)) < n
	if c.ByReferences {
		f.prune(byDate)
		f.gatherBySubject(byDate)
	} else {
		f.threadBySubject(byDate)
	}
	if f.arrange(byDate); f.err != nil {
		return "", f.err
	}
	s.writeThreads(f.nodes, byUID)
	return found.code(), nil
}

// plant reads some messages into a new forest.
func (s *session) plant(uids *roaring.Bitmap, byReferences bool) (*forest, error) {
	n := uids.GetCardinality()
	if n > maxRowsMemory/nodeMemory {
		return nil, errTooManyToSort
	} else if err := s.claimRows(n, true); err != nil {
		return nil, err
	}
	f := &forest{nodes: make([]threadNode, 1, 1+n+n/4), pace: s.pace}
	if byReferences {
		f.byID = make(map[message.MessageID]node, n)
	}
	return f, s.eachRow(uids, true, func(e *mailbox.Entry, k *message.Keys) int {
		before := len(f.nodes)
		if n := f.add(e.UID, k); byReferences {
			f.link(n, k)
		}
		if len(f.nodes) > int(n)+maxDummies {
			return maxRowsMemory + 1
		}
		return nodeMemory * (len(f.nodes) - before)
	})
}

// step paces the work, and reports whether it may go on.
func (f *forest) step() bool {
	if f.steps++; f.steps%4096 == 0 && f.err == nil {
		f.err = f.pace()
	}
	return f.err == nil
}

func (f *forest) isDummy(n node) bool { return f.nodes[n].uid == 0 }

func (f *forest) newNode() node {
	f.nodes = append(f.nodes, threadNode{})
	return node(len(f.nodes) - 1)
}

func (f *forest) named(id message.MessageID) node {
	n, known := f.byID[id]
	if !known {
		n = f.newNode()
		f.byID[id] = n
	}
	return n
}

// add gives a message its node. Of those with one Message-ID, only the first can be referred to.
func (f *forest) add(uid mailbox.UID, k *message.Keys) (n node) {
	if id, ok := k.ID(); ok && f.byID != nil {
		n = f.named(id)
	}
	if n == top || !f.isDummy(n) {
		n = f.newNode()
	}
	m := &f.nodes[n]
	m.uid, m.sent, m.subject, m.reply = uid, k.Sent, subjectOf(k.Subject), k.Reply
	return n
}

// link is step 1: each of a message's references is the parent of the next, and the last is the message's.
func (f *forest) link(n node, k *message.Keys) {
	parent := top
	for id := range k.References {
		child := f.named(id)
		if parent != top && f.nodes[child].parent == top {
			f.setParent(child, parent)
		}
		parent = child
	}
	f.setParent(n, top) // its own word counts for more than that of others
	f.setParent(n, parent)
}

// setParent does nothing if that would make a loop.
func (f *forest) setParent(n, parent node) {
	for above := parent; above == n || above != top && f.nodes[n].kids > 0; above = f.nodes[above].parent {
		if above == n || !f.step() {
			return
		}
	}
	f.nodes[f.nodes[n].parent].kids--
	f.nodes[n].parent = parent
	f.nodes[parent].kids++
}

func (f *forest) messagesByDate() []node {
	type dated struct {
		sent int64
		uid  mailbox.UID
		node node
	}
	all := make([]dated, 0, len(f.nodes))
	for n := range node(len(f.nodes)) {
		if m := &f.nodes[n]; !f.isDummy(n) {
			all = append(all, dated{m.sent, m.uid, n})
		}
	}
	err := sortPaced(all, func(a, b dated) int { return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(a.uid, b.uid)) }, f.pace)
	f.err = cmp.Or(f.err, err)
	sorted := make([]node, len(all))
	for i := range all {
		sorted[i] = all[i].node
	}
	return sorted
}

// prune is steps 2 and 3. It leaves only the dummies that begin a thread and have several children.
func (f *forest) prune(messages []node) {
	passed := func(n node) bool { return n != top && f.isDummy(n) && f.nodes[n].parent != top }
	children := make([]int32, len(f.nodes))
	for _, n := range messages {
		parent := f.nodes[n].parent
		for passed(parent) && f.step() {
			parent = f.nodes[parent].parent
		}
		for below := n; below != parent && f.step(); { // the dummies too, so that the next message has no such way to go
			below, f.nodes[below].parent = f.nodes[below].parent, parent
		}
		children[parent]++
	}
	for _, n := range messages {
		if parent := f.nodes[n].parent; f.isDummy(parent) && children[parent] == 1 {
			f.nodes[n].parent = top
		}
	}
}

// roots returns the nodes that begin threads, by date. A dummy takes the date and the subject of its first child.
func (f *forest) roots(byDate []node) (roots []node) {
	listed := make([]bool, len(f.nodes))
	for _, n := range byDate {
		switch parent := f.nodes[n].parent; {
		case parent == top:
			roots = append(roots, n)
		case f.isDummy(parent) && !listed[parent]:
			roots, listed[parent], f.nodes[parent].subject = append(roots, parent), true, f.nodes[n].subject
		}
	}
	return roots
}

// gatherBySubject is steps 4 and 5: threads with one base subject become one.
func (f *forest) gatherBySubject(byDate []node) {
	roots := f.roots(byDate)
	heads := make(map[subject]node, len(roots))
	for _, n := range roots {
		m := &f.nodes[n]
		head, known := heads[m.subject]
		if m.subject != noSubject && f.step() && (!known || !f.isDummy(head) && (f.isDummy(n) || f.nodes[head].reply && !m.reply)) {
			heads[m.subject] = n
		}
	}
	for _, n := range roots {
		subject := f.nodes[n].subject
		switch head, known := heads[subject]; {
		case !known || head == n || f.nodes[n].parent != top || !f.step():
		case f.isDummy(head) || f.nodes[n].reply && !f.nodes[head].reply:
			f.nodes[n].parent = head
		default:
			dummy := f.newNode()
			f.nodes[n].parent, f.nodes[head].parent, heads[subject] = dummy, dummy, dummy
		}
	}
	for _, n := range byDate { // a dummy that went under another gives it its children
		if parent := f.nodes[n].parent; f.isDummy(parent) && f.nodes[parent].parent != top {
			f.nodes[n].parent = f.nodes[parent].parent
		}
	}
}

// threadBySubject is ORDEREDSUBJECT: the first message with a base subject is the parent of the rest.
func (f *forest) threadBySubject(byDate []node) {
	heads := map[subject]node{}
	for _, n := range byDate {
		if m := &f.nodes[n]; f.step() {
			if m.parent = heads[m.subject]; m.parent == top {
				heads[m.subject] = n
			}
		}
	}
}

// arrange is step 6: it lists each node's children by date.
func (f *forest) arrange(byDate []node) {
	last := make([]node, len(f.nodes))
	adopt := func(parent, n node) {
		if last[parent] == top {
			f.nodes[parent].first = n
		} else {
			f.nodes[last[parent]].next = n
		}
		last[parent] = n
	}
	for _, n := range byDate {
		parent := f.nodes[n].parent
		if parent != top && f.isDummy(parent) && last[parent] == top {
			adopt(top, parent)
		}
		adopt(parent, n)
	}
}

// writeThreads writes the response. A thread, and each of several children, stands in parentheses; an only child follows its parent.
func (s *session) writeThreads(nodes []threadNode, byUID bool) {
	enclosed := func(n node) bool {
		parent := nodes[n].parent
		return parent == top || nodes[nodes[parent].first].next != top
	}
	s.out.Raw("* THREAD")
	n := nodes[top].first
	if n != top {
		s.out.Raw(" ")
	}
	for n != top && s.out.Err() == nil {
		if enclosed(n) {
			s.out.Raw("(")
		}
		m := &nodes[n]
		if m.uid != 0 {
			if s.out.Number(s.view.number(m.uid, byUID)); m.first != top {
				s.out.Raw(" ")
			}
		}
		if m.first != top {
			n = m.first
			continue
		}
		for ; n != top; n = nodes[n].parent { // up to the first that has a sibling left
			if enclosed(n) {
				s.out.Raw(")")
			}
			if nodes[n].next != top {
				n = nodes[n].next
				break
			}
		}
	}
	s.out.Raw("\r\n")
}
