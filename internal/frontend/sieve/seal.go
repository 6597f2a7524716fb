package sieve

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A loop of redirects is noticed by a field in the header (RFC 5228, section 4.2). Any sender can add forwardedBy,
// which is written for other servers such as Dovecot. So we go by sealedBy, which only this pair can make.
//
// A user's seal is the same for all of an account's mail, so a loop ends at once, however it rewrites the message.
// But whoever has seen a seal can copy it, and that must keep nothing out of an archive. So the operator's seal begins with a
// digest of the message, and stops the operator's redirects of that message alone. A loop that rewrites the
// message can't be told from a sender who copies seals. It is ended by refusing the mail, so that nobody gets it unarchived.
//
// A seal that is not known, after a move or a new key, costs a loop one more lap.
const forwardedBy, sealedBy = "X-Sieve-Redirected-From", "X-Twinbox-Redirected"

// Who has made a seal.
const byUser, byOperator = "user", "operator"

// maxLaps is in how many forms the operator's scripts redirect one message.
const maxLaps = 5

// ErrLoop says that the message must be refused for good.
var ErrLoop = errors.New("mail loop: the message has been redirected from this address too often")

const signatureSize = 16

// sign returns a seal.
func (r *run) sign(key, signer, digest string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(digest + "twinbox redirect by the " + signer + " for " + r.AccountKey))
	return digest + hex.EncodeToString(mac.Sum(nil)[:signatureSize])
}

// seal returns the one that a redirect adds.
func (r *run) seal() string {
	if r.ByOperator {
		return r.sign(r.Keys()[0], byOperator, r.mailDigest())
	}
	return r.sign(r.Keys()[0], byUser, "")
}

// sealedForms returns the digests of the message's true seals. Its copies of one count once.
func (r *run) sealedForms(signer string) map[string]bool {
	digests, keys := map[string]bool{}, r.Keys()
	for _, f := range r.named(sealedBy) {
		seal := f.Value()
		digest := seal[:max(0, len(seal)-2*signatureSize)]
		if slices.ContainsFunc(keys, func(key string) bool { return r.sign(key, signer, digest) == seal }) {
			digests[digest] = true
		}
	}
	return digests
}

// cameBack reports whether a redirect must be left out.
func (r *run) cameBack() bool {
	forms := r.sealedForms(byOperator)
	switch {
	case !r.ByOperator:
		return len(forms)+len(r.sealedForms(byUser)) > 0
	case forms[r.mailDigest()]:
		return true
	case len(forms) >= maxLaps:
		r.check(ErrLoop)
	}
	return false
}

// Seals end each path that a message takes, but accounts that forward to each other give it very many. So an account
// remembers where it has sent mail that came by a forward, and sends that there only once. Other mail costs no memo.
func (r *run) redirectMemo(to string) (_ mailbox.Remembrance, needed bool) {
	defer r.readMail()()
	if len(r.named(sealedBy, forwardedBy)) == 0 {
		return mailbox.Remembrance{}, false
	}
	return mailbox.Remembrance{Name: memoName("redirect", r.mailDigest(), lower(to)), Seconds: day}, true
}

func (r *run) wentBefore(to string) bool {
	memo, needed := r.redirectMemo(to)
	return needed && r.Account.Remembers(memo.Name)
}

func (r *run) noteRedirect(to string) {
	if memo, needed := r.redirectMemo(to); needed {
		r.out.Remember = append(r.out.Remember, memo)
		r.out.redirectMemos++
	}
}

// mailDigest covers what a reader sees, and none of the fields that servers add on the way.
func (r *run) mailDigest() string {
	if r.digest != "" {
		return r.digest
	}
	defer r.readMail()()
	sum := sha256.New()
	for _, f := range r.named("From", "Sender", "Reply-To", "To", "Cc", "Subject", "Date", "Message-ID",
		"Content-Type", "Content-Transfer-Encoding", "Content-Disposition") {
		fmt.Fprintf(sum, "%s:%s\n", lower(f.Name), f.Value())
	}
	fmt.Fprintln(sum)
	for body := r.rawBody().Reader(); ; {
		n, err := io.CopyN(sum, body, 1<<20)
		r.spend(int(n / 4))
		if err == io.EOF {
			break
		}
		r.check(err)
	}
	r.digest = hex.EncodeToString(sum.Sum(nil))
	return r.digest
}
