# A restarted quorum waits for every member

## Problem

[Two old disks could outvote an absent one](bugs/bug-old-copies-lose-writes.md) that held the only copy of a write. The absent node then had to
[exit or save its entries](bugs/bug-lost-history-overwritten.md), the saved files [grew without bound](bugs/bug-replaced-entries-fill-disk.md), and
[torn logs](bugs/bug-damaged-log-counts-as-intact.md) needed a rule of their own. All four come from joining without an answer from every disk.

## The rule

A node joins if the peers that vouch intersect every quorum (3 of 5, 2 of 3), or if every member has answered and the intact disks do.

Nothing weaker is safe. With fewer vouchers, the other members are a quorum. Take two histories. In one, they lost contact with the vouchers, elected a leader and
committed a write; then one fell silent and the rest were reverted. In the other, they crashed at the moment that contact was lost. The reachable nodes see the same in both.

| Idea for an unaided start with fewer vouchers | Why not |
|---|---|
| The leader ran throughout, and holds every entry of its term | It cannot know of a later term that was elected without it. |
| It saw the peers' connections close, and new ones refused | A running peer closes connections too. Between the close and the refusal it may have voted. |
| Too little time passed for an election | That is a timer. |

So 3 or 4 restarts of 5 need no operator when they all return, and neither does one restart beside one dead node. A power loss that destroys a machine now does.

## Declaring a member destroyed

| Option | Result |
|---|---|
| Start an empty replacement | It works, but needs a machine and its address in the middle of an outage. |
| A flag at the start | A supervisor repeats it at every later restart. |
| A declaration that each waiting node keeps in memory | It can outlive its reason: the member returns and leaves again while one node is cut off. |
| A declaration that is the argument of one poll | Chosen. The node joins by that poll or refuses, and no state can go stale. |

The command asks every member first, because one node may reach a member that another does not.

A declared member may return with a write whose commit it never stored, and its disk then equals that of a leader with an uncommitted tail.
It cannot decide alone:

| Option | Result |
|---|---|
| Keep saving replaced entries to files | Every plain restart leaves files that nobody needs. |
| Exit if a fresh term replaces entries, unless this process was polled | A crash between the poll and the replacement needs an operator for nothing. |
| Raise the member's incarnation | The restarted nodes do not know its last one, and a new process raises its own. |
| Log the declaration | The member must learn of it before it accepts that entry. |
| A number for each member, stored with the identity and sent in reports and envelopes | Chosen. A member with a lower number of its own exits unless its log is empty. |

The table is nil until the first declaration, so envelopes do not grow. The operator's command supplies the number, so that all nodes store the same.

## Deleted

The files of replaced entries, the 1 s wait for a peer that might prove more entries committed, and the log's end marker with the rule for damaged ends:
a torn log is an old disk. An append no longer writes its frame's header separately.

## Results

The model now restarts any number of nodes with old disks, provided that each committed entry stays on one. It passes 1,500 seeds, and fails within 200 without the rule.
Before the change, `TestWriteSurvivesWhileOneDiskHoldsIt` lost its write, and `TestUncommittedEntriesLeaveNoFiles` found a file.
Without the check of the table, the member in `TestDeclaredMemberReturnsOnlyWithAnEmptyDisk` never exits.

Five tests started a quorum without one member. Four now have a stand-in that answers only polls, and one declares the member.

## What remains

An empty replacement records nothing. If the other holders were reverted, and the replaced disk returns with a write whose commit it had not stored, the leader overwrites it.
Treating every empty disk as a declaration would close that, but would also refuse any old disk that returns after an empty one.
[A narrower record](witnesses.md) has since closed it.
