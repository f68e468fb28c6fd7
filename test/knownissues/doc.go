// Package knownissues holds only tests: expected failures that show known issues of the README, most of them by scripts on real processes.
package knownissues
