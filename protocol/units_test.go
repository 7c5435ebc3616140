package protocol_test

import (
	"encoding/json"
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestParseAmountAcceptsOnlyDecimalDigits(t *testing.T) {
	for expected, text := range map[protocol.Amount]string{0: "0", 10: " 010\n", protocol.MaxAmount: "18446744073709551615"} {
		amount, err := protocol.ParseAmount(text)
		require.NoError(t, err)
		require.Equal(t, expected, amount)
	}
	for _, text := range []string{"", "-1", "+1", "1.5", "1,000", "1_000", "1 000", "1e3", "0x10"} {
		_, err := protocol.ParseAmount(text)
		require.ErrorContains(t, err, `"`+text+`" is not an unsigned decimal integer`)
	}
	_, err := protocol.ParseAmount("18446744073709551616")
	require.ErrorIs(t, err, protocol.ErrAmountOverflow)
}

func TestRoundedAmountIsPreventedByJSONStrings(t *testing.T) {
	const text = `"9007199254740993"`
	var amount protocol.Amount
	require.NoError(t, json.Unmarshal([]byte(text), &amount))
	require.Error(t, json.Unmarshal([]byte(`"1.5"`), &amount))
	require.Error(t, json.Unmarshal([]byte(`5`), &amount))
	require.Equal(t, protocol.Amount(1<<53+1), amount)

	data, err := json.Marshal(amount)
	require.NoError(t, err)
	require.Equal(t, text, string(data))
}

func TestTimestampArithmeticSaturates(t *testing.T) {
	const latest = protocol.Timestamp(math.MaxUint64)
	timestamp := protocol.NewTimestamp(time.Unix(5, 999))
	require.Equal(t, time.Unix(5, 0).UTC(), timestamp.Time())
	require.Equal(t, protocol.Timestamp(6000), timestamp.Add(time.Second))
	require.Equal(t, protocol.Timestamp(4000), timestamp.Add(-time.Second))
	require.Equal(t, -time.Second, timestamp.Sub(6000))

	require.Zero(t, timestamp.Add(-time.Hour))
	require.Zero(t, protocol.NewTimestamp(time.Time{}))
	require.Equal(t, latest, (latest - 1).Add(time.Hour))
	require.Equal(t, time.Duration(math.MaxInt64).Truncate(time.Millisecond), latest.Sub(timestamp))
	require.Equal(t, -latest.Sub(timestamp), timestamp.Sub(latest))
}

func FuzzParseAmount(f *testing.F) {
	f.Add("18446744073709551615")
	f.Fuzz(func(t *testing.T, text string) {
		if amount, err := protocol.ParseAmount(text); err == nil {
			expected, isDecimal := new(big.Int).SetString(strings.TrimSpace(text), 10)
			require.True(t, isDecimal && expected.IsUint64())
			require.EqualValues(t, expected.Uint64(), amount)
		}
	})
}
