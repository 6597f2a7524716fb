package lmtp

import (
	"errors"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/maillog"
)

// transaction is the envelope of the message to come.
type transaction struct {
	sender     string
	binary     bool
	size       int64       // as announced, or 0
	recipients []recipient // as accepted; each gets a final reply, even a repeated one
	start      []byte      // of the message, once it has come
}

type recipient struct {
	account auth.Account
	detail  string
	address string
	deeds   []mailbox.Deed // of its delivery
}

func (s *session) mail(args string) reply {
	switch {
	case !s.greeted:
		return replyNeedHello
	case s.tx != nil:
		return replyNestedMail
	}
	sender, params, ok := parsePath(args, "FROM:")
	if !ok {
		return replyBadSender
	}
	tx := &transaction{sender: sender}
	for param := range strings.FieldsSeq(strings.ToUpper(params)) {
		switch key, value, _ := strings.Cut(param, "="); key {
		case "SIZE": // RFC 1870, section 6.1
			size, err := strconv.ParseUint(value, 10, 64)
			if errors.Is(err, strconv.ErrSyntax) {
				return replyBadValue
			}
			if size > uint64(s.server.opts.MaxMessageSize) {
				return replyTooBig
			}
			tx.size = int64(size)
		case "BODY":
			tx.binary = value == "BINARYMIME"
			if !tx.binary && value != "7BIT" && value != "8BITMIME" {
				return replyBadValue
			}
		case "SMTPUTF8":
		case "AUTH", "RET", "ENVID": // not offered, but harmless, and no reason to bounce mail
		default:
			return replyBadParameter
		}
	}
	s.tx = tx
	return replySenderOK
}

func (s *session) rcpt(args string) reply {
	if s.tx == nil {
		return replyNeedSender
	}
	address, params, ok := parsePath(args, "TO:")
	if !ok || address == "" {
		return replyBadRecipient
	}
	for param := range strings.FieldsSeq(strings.ToUpper(params)) {
		if key, _, _ := strings.Cut(param, "="); key != "NOTIFY" && key != "ORCPT" {
			return replyBadParameter
		}
	}
	if len(s.tx.recipients) == s.server.opts.MaxRecipients {
		return replyTooManyRcpts // RFC 5321, section 4.5.3.1.10
	}
	account, detail, err := s.server.opts.Recipients.Lookup(address)
	switch {
	case errors.Is(err, auth.ErrUnknown):
		return s.refuse(address, replyUnknownUser)
	case err != nil:
		return s.refuse(address, replyNoLookup)
	}
	if s.server.opts.Quota.AtRcpt {
		if refusal := s.server.refusalAtRcpt(account, s.tx.size); refusal != "" {
			return s.refuse(account.Name, reply(refusal))
		}
	}
	s.tx.recipients = append(s.tx.recipients, recipient{account: account, detail: detail, address: address})
	return replyRcptOK
}

// refuse logs a recipient that gets no further than RCPT.
func (s *session) refuse(name string, why reply) reply {
	s.server.opts.MailLog.Delivered(s.client, maillog.Delivery{Account: name, Sender: s.tx.sender, Size: s.tx.size, Refusal: string(why)})
	return why
}

// parsePath splits `FROM:<address> params` (RFC 5321, section 4.1.2). It drops quoting and
// any source route, and otherwise takes the address as it comes: the MTA has accepted it.
func parsePath(args, keyword string) (address, params string, ok bool) {
	if len(args) < len(keyword) || !strings.EqualFold(args[:len(keyword)], keyword) {
		return "", "", false
	}
	path, ok := strings.CutPrefix(strings.TrimLeft(args[len(keyword):], " "), "<")
	if !ok {
		return "", "", false
	}
	if colon := strings.IndexByte(path, ':'); colon > 0 && path[0] == '@' {
		path = path[colon+1:]
	}
	plain := make([]byte, 0, 64)
	for i, quoted := 0, false; i < len(path); i++ {
		switch c := path[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\' && quoted && i+1 < len(path):
			i++
			plain = append(plain, path[i])
		case c == '>' && !quoted:
			params = path[i+1:]
			return string(plain), params, (params == "" || params[0] == ' ') && !strings.ContainsAny(path, "\x00\r")
		default:
			plain = append(plain, c)
		}
	}
	return "", "", false
}
