# Two processes with one node name

## Problem

The recovery protocol assumed that a node's previous process is dead. If a machine is replaced while it is only cut off, both can vote
and acknowledge as one member, and two quorums need not intersect. Nothing noticed; the manual only warned.

## Options

| option | verdict |
|---|---|
| Refuse every process but the one that polled last | A paused peer reads a dead process's poll after the live one's, and would stop the wrong one. Also, a leader that was not polled learns nothing. |
| Look for two live connections of one name | Detects it late, and only on peers that reach both. |
| Order the processes, and send the highest known of each node in every frame | Chosen. It travels with the poll count that already discards old acknowledgements, so the same intersection argument holds. |

The order is the start time. A clock that was set back must not lock a node out, so a process that has not joined raises its number above what
peers report, and polls again. The table adds about 45 bytes to a frame in a cluster of five; I did not measure that alone.

The randomized model has no second process, so the argument is tested only by one real cluster and one scripted exchange.
