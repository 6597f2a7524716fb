package lmtp

import (
	"errors"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// reply is a line for the client, with its enhanced status code (RFC 3463).
type reply string

const (
	replyOK        reply = "250 2.0.0 OK"
	replySenderOK  reply = "250 2.1.0 OK"
	replyRcptOK    reply = "250 2.1.5 OK"
	replySaved     reply = "250 2.0.0 Saved as " // and the message's name
	replyVerify    reply = "252 2.5.2 Try RCPT instead"
	replyHelp      reply = "214 2.0.0 See RFC 2033"
	replyStartTLS  reply = "220 2.0.0 Begin TLS"
	replyBye       reply = "221 2.0.0 Bye"
	replyStartData reply = "354 Send the message, and end it with <CRLF>.<CRLF>"

	replyBusy          reply = "421 4.3.2 Not taking more connections; try again later"
	replyStopping      reply = "421 4.3.2 Shutting down; try again later"
	replyTimeout       reply = "421 4.4.2 Idle for too long"
	replyTooManyErrors reply = "421 4.7.0 Too many bad commands"
	replyNoLookup      reply = "451 4.3.0 Can't look up the recipient now; try again later"
	replyNotSaved      reply = "451 4.3.0 Can't store the message now; try again later"
	replyOutOfService  reply = "451 4.3.2 This server's disk is missing, or the machine has been replaced; try again later"
	replyFlooded       reply = "451 4.2.1 The recipient gets mail faster than it can be replicated; try again later"
	replySlowScripts   reply = "451 4.2.1 The recipient's filters are busy; try again later"
	replyCostlyMail    reply = "451 4.2.1 The message is too complex for the recipient's filters"
	replyNoVolume      reply = "451 4.3.0 The disks for mail are missing; try again later"
	replyDiskFull      reply = "452 4.3.1 The disk is full; try again later"
	replyOverQuota     reply = "452 4.2.2 The mailbox is over its quota"
	replyTooManyRcpts  reply = "452 4.5.3 Too many recipients"

	replyUnknownCommand reply = "500 5.5.1 Unknown command"
	replyNotSMTP        reply = "500 5.5.1 This is LMTP; use LHLO"
	replyLineTooLong    reply = "500 5.5.2 Line too long"
	replyNeedDomain     reply = "501 5.5.4 Syntax: LHLO domain"
	replyNoArguments    reply = "501 5.5.4 This command takes no arguments"
	replyBadSender      reply = "501 5.1.7 Syntax: MAIL FROM:<address>"
	replyBadRecipient   reply = "501 5.1.3 Syntax: RCPT TO:<address>"
	replyBadValue       reply = "501 5.5.4 Bad value of a parameter"
	replyBadChunk       reply = "501 5.5.4 Syntax: BDAT size [LAST]"
	replyNoTLS          reply = "502 5.5.1 STARTTLS is not available"
	replyNeedHello      reply = "503 5.5.1 Send LHLO first"
	replyNeedSender     reply = "503 5.5.1 Send MAIL first"
	replyNestedMail     reply = "503 5.5.1 A transaction is open; finish it, or send RSET"
	replyNoRecipients   reply = "503 5.5.1 No valid recipients"
	replyNeedChunks     reply = "503 5.5.1 This message must be sent with BDAT"
	replyUnknownUser    reply = "550 5.1.1 No such user"
	replyBounceQuota    reply = "552 5.2.2 The mailbox is over its quota"
	replyTooBig         reply = "552 5.3.4 The message is larger than SIZE allows"
	replyBadParameter   reply = "555 5.5.4 Unknown parameter"
)

// isMisuse tells a broken client from one that has merely tried a wrong address.
func (r reply) isMisuse() bool { return r[:2] == "50" && r != replyNoRecipients }

// event says, for the log, what a refusal makes the MTA do.
func (r reply) event() string {
	if r[0] == '5' {
		return "bounced a delivery"
	}
	return "deferred a delivery"
}

// outcome is a recipient's final reply.
func outcome(err error) reply {
	if reason, ok := errors.AsType[backend.Rejection](err); ok {
		return rejection(string(reason))
	}
	switch {
	case err == nil:
		return replySaved
	case errors.Is(err, errTooBig):
		return replyTooBig
	case err == errSurelyFull:
		return replyBounceQuota
	case errors.Is(err, mailbox.ErrOverQuota):
		return replyOverQuota
	case errors.Is(err, backend.ErrNoVolume):
		return replyNoVolume
	case errors.Is(err, backend.ErrDiskFull):
		return replyDiskFull
	case errors.Is(err, backend.ErrSlowScripts):
		return replySlowScripts
	case errors.Is(err, backend.ErrCostlyMail):
		return replyCostlyMail
	case errors.Is(err, backend.ErrFlooded):
		return replyFlooded
	case errors.Is(err, backend.ErrOutOfService):
		return replyOutOfService
	}
	return replyNotSaved
}

// rejection gives a script's reason, as far as a reply can hold it: a few lines of ASCII (RFC 5429, section 2.1.1).
func rejection(reason string) reply {
	const mostLines, longestLine = 20, 400
	var lines []string
	for line := range strings.Lines(norm.NFD.String(reason)) {
		line = strings.Map(func(c rune) rune {
			switch {
			case unicode.Is(unicode.Mn, c): // an accent
				return -1
			case c > '~':
				return '?'
			}
			return max(c, ' ')
		}, line)
		if line = strings.TrimSpace(line); line != "" && len(lines) < mostLines {
			lines = append(lines, line[:min(len(line), longestLine)])
		}
	}
	if lines == nil {
		lines = []string{"The recipient has rejected the message"}
	}
	var text strings.Builder
	for _, line := range lines[:len(lines)-1] {
		text.WriteString("550-5.7.1 " + line + crlf)
	}
	return reply(text.String() + "550 5.7.1 " + lines[len(lines)-1])
}
