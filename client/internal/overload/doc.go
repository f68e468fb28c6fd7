// Package overload has only tests: a seeded simulation of one cluster and its library clients, with finite
// CPU and bandwidth. It drives the production router, admission queue, credits and controller of
// background work in virtual time, so that a collapse can be replayed.
//
// A node's CPU is one queue without priorities. Its link queues 20 ms of packets and drops the rest, and TCP
// retransmits them. Only writes are modelled, and Raft only as the round trips and CPU time of a commit.
package overload
