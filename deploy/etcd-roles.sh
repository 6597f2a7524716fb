#!/bin/sh
# The users and roles in etcd for pairs that are set up by hand. Repeat the part for p17 for each pair.
# For a fleet of hosts, `twinbox fleet init` and `fleet serve` make them. See docs/fleet.md.
set -e

etcdctl user add root --no-password
etcdctl user grant-role root root

# Routers read where accounts are. They can't read or write a password hash.
etcdctl role add router
etcdctl role grant-permission router read /twinbox/1/id
etcdctl role grant-permission router read --prefix /twinbox/1/pair/
etcdctl role grant-permission router read --prefix /twinbox/1/key/
etcdctl role grant-permission router read --prefix /twinbox/1/place/
etcdctl user add router --no-password
etcdctl user grant-role router router

# For each pair: the same, and the hashes of its own accounts.
etcdctl role add p17
etcdctl role grant-permission p17 read --prefix /twinbox/1/share/p17/
etcdctl role grant-permission p17 read --prefix /twinbox/1/renamed/
etcdctl role grant-permission p17 readwrite --prefix /twinbox/1/key/p17/
etcdctl role grant-permission p17 readwrite --prefix /twinbox/1/witness/p17/
etcdctl role grant-permission p17 readwrite --prefix /twinbox/1/removed/p17/
etcdctl role grant-permission p17 readwrite --prefix /twinbox/1/step/p17/
etcdctl user add p17 --no-password
etcdctl user grant-role p17 router
etcdctl user grant-role p17 p17

# The clerk records the steps of moves, as no pair may write an account.
etcdctl role add clerk
etcdctl role grant-permission clerk readwrite --prefix /twinbox/1/place/
etcdctl role grant-permission clerk readwrite --prefix /twinbox/1/share/
etcdctl role grant-permission clerk readwrite --prefix /twinbox/1/move/
etcdctl role grant-permission clerk readwrite --prefix /twinbox/1/step/
etcdctl user add clerk --no-password
etcdctl user grant-role clerk router
etcdctl user grant-role clerk clerk

etcdctl auth enable
