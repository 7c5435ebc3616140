// Package receipt owns the answers that nodes give about transfers and balances, and their
// verification (S10, S11). It does no I/O, so clients, routing nodes and simulations share it.
package receipt

import (
	"fmt"
	"strings"
	"unicode"
)

// MaxReasonSize bounds the text that explains a status, in bytes.
const MaxReasonSize = 256

// Status is what is known about a transfer. The values equal those of the API's Status enum.
type Status uint8

// Statuses from StatusCommitted on have a proof. The others are one node's claims.
const (
	StatusUnknown Status = iota + 1
	StatusPending
	StatusBusy
	StatusRefused
	StatusInvalid
	StatusCommitted
	StatusSettled
	StatusRejected
	StatusExpired
	StatusConflict
	StatusPruned
)

// IsProven reports whether the status counts only with a proof.
func (s Status) IsProven() bool { return s >= StatusCommitted }

// String returns the name in lower case.
func (s Status) String() string {
	if s < StatusUnknown || s > StatusPruned {
		return fmt.Sprintf("Status(%d)", uint8(s))
	}
	return [...]string{
		"unknown", "pending", "busy", "refused", "invalid",
		"committed", "settled", "rejected", "expired", "conflict", "pruned",
	}[s-StatusUnknown]
}

// SanitizeReason bounds another node's text, and removes what is unsafe in a log or a terminal.
func SanitizeReason(reason string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) || character == unicode.ReplacementChar {
			return -1
		}
		return character
	}, reason[:min(len(reason), MaxReasonSize)])
}
