package receipt_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
)

// The CLI of format 4 refuses a checkpoint with an unknown field, and payees create checkpoints for their payers.
func TestCheckpointHasOnlyFieldsThatFormat4Accepts(t *testing.T) {
	acceptedNames := strings.Fields(`network_id epoch root_committee root_block genesis_committee protocol_version fee account_price
		genesis_state_roots initial_shard_count genesis_timestamp_ms keyed_since_ms`)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[receipt.Checkpoint]()) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		require.Contains(t, acceptedNames, name)
	}
}
