# CN12: behind HAProxy, a frozen side stopped Postfix for a minute

**Partly fixed.** Rank 2. The sender who comes in that moment still fails, and others wait for up to 2 s.

- **You see:** One sender fails to log in, and others wait up to 2 s.
- **When:** Postfix asks for passwords through HAProxy, and a side freezes.
- **What to do:** Nothing: the sender tries again.
- **Found by:** an independent test of logins and connectors.
- **Showed:** A new `smtpd` got no greeting and gave up, and Postfix started no other for 60 s.
- **Cause:** The frozen side's kernel accepts the connection, so HAProxy doesn't turn to the other.
- **Fix:** deploy/postfix-submission.cf sets `service_throttle_time = 2s`.
- **Test:** Only the finder's script, with Postfix and HAProxy.

## A cure for the rest, which we don't ship
HAProxy tries no other server once a connection is made. But a Lua action can first ask side a for its greeting, and the script then held in two runs of two:

```lua
core.register_action("greets", {"tcp-req"}, function(txn)
  local host, port = core.backends.sasl.servers.a:get_addr():match("(.*):(%d+)")
  local probe = core.tcp()
  probe:settimeout(1)
  txn:set_var("sess.mute", not (probe:connect(host, port) and probe:receive("*l")))
  probe:close()
end)
```

It takes `lua-load`, and in the `sasl` section `tcp-request inspect-delay 3s`, `tcp-request content lua.greets` and `use-server b if { var(sess.mute) -m bool }`.
But haproxy.cfg would then not start without a second file, or on a build with no Lua, and it carries IMAP too. That is worse than one sender who must try again. It was not tried under load, or with side b down.
