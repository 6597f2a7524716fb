# A member of etcd that is silent

## The problem
etcd's client takes the members in turn, and passes over one only if its connection fails. A paused member keeps its connections for 40 s ([ET1](bugs/ET1-a-silent-member-kept-locks-from-servers.md)).
One whose disk hangs answers pings too, so it keeps them for good (ET2). Every third request then waits, and a watch there looks like a directory in which nothing happens.

## Options
These were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| A shorter keepalive. | gRPC allows no less than 10 s, and a hung disk answers it. |
| Ask the watch for progress, and compare that with a read. | It moves the watch, but requests still meet that member, and a freeze needs several. |
| A connection to each member, and a balancer of our own. | It repeats the client's failover, which works for every other fault. |
| Probe the members only after a slow request, and take the silent ones off the client's list. | Chosen. |

A request that takes a second has each member asked for a linearizable read, on a connection of its own. One that is a second behind the first answer is left out, and asked again until it answers.
If none answers, none is left out. Reads and watches then begin again. A write is never repeated or cut short, as it may be made all the same.

An idle server makes no requests, so it asks each member something every 3 s. If that fails outright it stops counting as following, and status warns.

## What it costs
With three members, one read a second for each server and router: 1,200 for 600 pairs. At that size these rules [kept etcd overloaded](a-crowd-at-the-directory.md), and have since been eased.
