//go:build faults

package audit_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// The record holds a large value as a short one that names the size of its padding. The padding derives from that
// short value, so a receiver can verify every byte.
const paddingMark, paddingSeparator = " +", "\n"

func markPadding(value string, size int) string { return fmt.Sprint(value, paddingMark, size) }

// addPadding returns what a client sends for value.
func addPadding(value string) string {
	_, sizeText, _ := strings.Cut(value, paddingMark)
	size, err := strconv.ParseUint(sizeText, 10, 24)
	if err != nil {
		return value
	}
	padding := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(value))).Read(padding) // It never fails.
	return value + paddingSeparator + string(padding)
}

// removePadding reverses addPadding. For anything else it returns a value that no client has put.
func removePadding(received []byte) string {
	value, _, _ := strings.Cut(string(received), paddingSeparator)
	if addPadding(value) != string(received) {
		return fmt.Sprintf("%.50q with corrupt padding", value)
	}
	return value
}
