# Idle connections at a listener

## Problem

`--debug-listen` had no limit on connections and no idle timeout. Idle connections used up a node's descriptors, and it exited when it next opened a file.

The other listeners had a limit, and closed each connection past it. That protects the files, but 256 silent connections then keep every node out of a relay for
the 90 s of the handshake timeout. The same limit on the debug listener would fail `/livez`, and a supervisor would restart a healthy process.

## Options

| Option | Outcome |
|---|---|
| A limit and a timeout (`netutil.LimitListener`) | Not built. New connections wait behind the idle ones, and a leaking client refills the slots. |
| A limit for each host | Not built. A probe and a leaking scraper can share a host. |
| Close the connection that has been silent for longest | Not built. It needs a clock in each read, and an idle session is silent by design. |
| **A full listener replaces its oldest idle connection** | Chosen. A connection is idle until its server has finished the handshake, and an HTTP connection again between requests. |

The limits of the small listeners now shrink with the descriptor limit. With 1,024 descriptors, a bridge's two relays could take 512 where its gateway left 341.

## Test

`TestIdleConnectionsLeaveEveryListenerUsable` gives each process 768 descriptors and opens 800 idle connections to each listener of each role. At v0.1.0 the first
node's `/readyz` did not answer within 60 s. Now the four roles pass in under 3 s together.
