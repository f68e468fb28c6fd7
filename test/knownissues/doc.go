// Package knownissues holds only tests: expected failures that show issues of docs/known-issues.md, most of them by scripts on real processes.
package knownissues
