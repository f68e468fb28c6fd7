// Package overload has only tests: a seeded simulation of one cluster and its library clients, with finite
// CPU and bandwidth. It drives the production router, admission queue, credits and controller of
// background work in virtual time, so that a collapse can be replayed. See docs/testing.md.
package overload
