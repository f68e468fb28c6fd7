// Package membership adds, removes and replaces the nodes of a cluster of real processes under load.
package membership
