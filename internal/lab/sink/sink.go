// Package sink is an SMTP server that keeps what it is sent, in place of an operator's relay.
package sink

import (
	"net"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"time"
)

// Mail is a message that the sink has taken.
type Mail struct {
	From, To   string
	Parameters string // of MAIL
	Text       string // its lines end with LF
	At         time.Time
}

// Sink listens on loopback. It is safe for concurrent use.
type Sink struct {
	net.Listener

	mu     sync.Mutex
	taken  []Mail
	answer func(stage string, m Mail) string
}

// The stages of a session at which a test can answer.
const (
	Greeting  = "greeting"
	Recipient = "recipient"
	Taken     = "taken" // the message has been kept, whatever the answer
)

// Start starts a sink, which runs until it is closed.
func Start() (*Sink, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &Sink{Listener: l}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go s.converse(textproto.NewConn(conn))
		}
	}()
	return s, nil
}

// Answer has a function choose the replies, and take its time. "" is the usual one, as are all with nil.
func (s *Sink) Answer(answer func(stage string, m Mail) string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answer = answer
}

// Mail returns all that has been taken.
func (s *Sink) Mail() []Mail {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.taken)
}

func (s *Sink) reply(stage string, m Mail, usual string) string {
	s.mu.Lock()
	answer := s.answer
	if stage == Taken {
		s.taken = append(s.taken, m)
	}
	s.mu.Unlock()
	if answer != nil {
		if special := answer(stage, m); special != "" {
			return special
		}
	}
	return usual
}

func (s *Sink) converse(c *textproto.Conn) {
	defer c.Close()
	var m Mail
	for reply := s.reply(Greeting, m, "220 sink"); c.PrintfLine("%s", reply) == nil; {
		line, err := c.ReadLine()
		if err != nil {
			return
		}
		_, path, _ := strings.Cut(line, "<")
		path, parameters, _ := strings.Cut(path, ">")
		switch reply = "250 OK"; strings.ToUpper(line[:min(4, len(line))]) {
		case "EHLO":
			reply = "250-sink\r\n250-8BITMIME\r\n250 SMTPUTF8"
		case "MAIL":
			m = Mail{From: path, Parameters: strings.TrimSpace(parameters)}
		case "RCPT":
			m.To = path
			reply = s.reply(Recipient, m, reply)
		case "DATA":
			_ = c.PrintfLine("354 Go on") // the read fails too
			text, err := c.ReadDotBytes()
			if err != nil {
				return
			}
			m.Text, m.At = string(text), time.Now()
			reply = s.reply(Taken, m, reply)
		case "QUIT":
			reply = "221 Bye"
		}
	}
}
