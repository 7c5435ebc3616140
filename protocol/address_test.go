package protocol_test

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestParseAddressIgnoresCaseAndWhitespace(t *testing.T) {
	expected := newExampleTransfer().Payer
	text := expected.String()
	for _, input := range []string{text, strings.ToUpper(text), "S" + text[1:], " " + text + "\r\n"} {
		address, err := protocol.ParseAddress(input)
		require.NoError(t, err)
		require.Equal(t, expected, address)
	}
}

func TestParseAddressDetectsEverySubstitution(t *testing.T) {
	text := newExampleTransfer().Payer.String()
	for index := len("sal1"); index < len(text); index++ {
		for _, character := range "023456789acdefghjklmnpqrstuvwxyz" {
			if mistyped := text[:index] + string(character) + text[index+1:]; mistyped != text {
				_, err := protocol.ParseAddress(mistyped)
				require.EqualError(t, err, `invalid address "`+mistyped+`": checksum mismatch`)
			}
		}
	}
}

func TestParseAddressNamesCause(t *testing.T) {
	requireText := func(text string, err error) string {
		require.NoError(t, err)
		return text
	}
	const symbolCount = 52 // 5-bit symbols in a public key.
	for expected, text := range map[string]string{
		`prefix is "bc", expected "sal"`:       requireText(bech32.EncodeM("bc", make([]byte, symbolCount))),
		"checksum is bech32, expected bech32m": requireText(bech32.Encode("sal", make([]byte, symbolCount))),
		"public key has 20 bytes, expected 32": requireText(bech32.EncodeM("sal", make([]byte, 32))),
		"incomplete group":                     requireText(bech32.EncodeM("sal", []byte{symbolCount - 1: 1})),
		"length 0":                             "",
		"length 1000":                          strings.Repeat("q", 1000),
	} {
		_, err := protocol.ParseAddress(text)
		require.ErrorIs(t, err, protocol.ErrInvalidAddress)
		require.ErrorContains(t, err, expected)
	}
}

func TestSlotIsHashPrefix(t *testing.T) {
	table := protocol.NewSlotTable(7)
	for index := range byte(100) {
		address := protocol.Address{index}
		hash := address.Hash()
		require.Equal(t, protocol.Slot(hash[0])<<4|protocol.Slot(hash[1]>>4), address.Slot())
		require.Equal(t, protocol.ShardID(address.Slot()%7), table.GetOwner(address))
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add(newExampleTransfer().Payer.String())
	f.Add("sal1")
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := protocol.ParseAddress(text); err == nil {
			require.Equal(t, strings.ToLower(strings.TrimSpace(text)), address.String())
		}
	})
}
