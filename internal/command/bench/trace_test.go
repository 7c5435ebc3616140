package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const cleanTrace = "time_us,from,to,amount\n0,1,2,25\n1500,3,4,1200\n1500,3,4,1200\n"

func TestReadTraceAcceptsEquivalentFiles(t *testing.T) {
	repeated := Entry{Offset: 1500 * time.Microsecond, Payer: 3, Payee: 4, Amount: 1200}
	expected := Schedule{{Payer: 1, Payee: 2, Amount: 25}, repeated, repeated}
	wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanTrace)
	require.NoError(t, err)
	replaceText := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanTrace) }
	for name, text := range map[string]string{
		"clean":              cleanTrace,
		"byte order mark":    "\ufeff" + cleanTrace,
		"UTF-16":             wideText,
		"CRLF":               replaceText("\n", "\r\n"),
		"CR":                 replaceText("\n", "\r"),
		"no final newline":   strings.TrimSpace(cleanTrace),
		"semicolons":         "sep=;\n" + replaceText(",", ";", "25", "25,00"),
		"tabs":               replaceText(",", "\t"),
		"spaces":             replaceText(",", " , "),
		"quotes":             replaceText("25", `"25"`, "from", `"from"`),
		"header spelling":    replaceText(traceHeader, "Time (us),FROM,To,Amount"),
		"no header":          replaceText(traceHeader, ""),
		"commented header":   "# " + cleanTrace + "# end of export\n",
		"repeated header":    cleanTrace + traceHeader,
		"title":              "Payments of \"March\", 2026\n\n" + cleanTrace,
		"empty rows":         replaceText("\n", "\n\n,,,\n"),
		"trailing separator": replaceText("\n", ",\n"),
		"zero fraction":      replaceText("25", "25.0"),
		"Unix times":         replaceText("\n0,", "\n1767225600000000,", "1500", "1767225600001500"),
		"other columns":      "amount,note,to,from,time_us\n25,\"a,b\",2,1,0\n1200,,4,3,1500\n1200,c,4,3,1500\n",
	} {
		t.Run(name, func(t *testing.T) {
			schedule, err := ReadTrace(strings.NewReader(text), 5)
			require.NoError(t, err)
			require.Equal(t, expected, schedule)
		})
	}
}

func TestReadTraceNamesTheCauseOfAnError(t *testing.T) {
	for text, expectedError := range map[string]string{
		"":                                        "no header",
		"time_ms,from,to,amount":                  "no header",
		traceHeader:                               "no payments",
		traceHeader + ",amount\n0,1,2,3,4":        "two columns named amount",
		"0,1,2,2S\n0,1,2,25":                      "line 2 holds a payment",
		strings.Repeat("title\n", 200):            "first 100 lines",
		"title\n" + cleanTrace + "0,1,2,1.000":    `line 6: column amount: "1.000"`,
		cleanTrace + "0,1,2,1,000":                "line 5: 5 fields, expected 4",
		cleanTrace + "0,1,2,2.5":                  `"2.5"`,
		cleanTrace + "0,1,2,-3":                   `"-3"`,
		cleanTrace + "0,1,2,1.23E+11":             "exponent",
		cleanTrace + "0,1,2,0":                    "amount is zero",
		cleanTrace + "0,1,2,18446744073709551616": "overflows 64 bits",
		cleanTrace + "0,1,2":                      "column amount is missing",
		cleanTrace + "0,,2,3":                     `column from: ""`,
		cleanTrace + "0,1,5,3":                    "column to: account index 5 is out of range",
		cleanTrace + "#REF!,1,2,3":                `column time_us: "#REF!"`,
		cleanTrace + "0,1,2,\"3":                  "line 5: extraneous or missing",
		cleanTrace + "1767225600000000,1,2,3":     "exceeds the limit",
	} {
		_, err := ReadTrace(strings.NewReader(text), 5)
		require.ErrorContains(t, err, expectedError, "trace %q", text)
	}
}

func TestUnsortedTraceKeepsItsRowNumbers(t *testing.T) {
	schedule, err := ReadTrace(strings.NewReader("30,0,1,1\n10,0,1,2\n10,0,1,3\n"), 2)
	require.NoError(t, err)
	require.Equal(t, Entry{Offset: 20 * time.Microsecond, Payee: 1, Amount: 1}, schedule[0])
	require.Equal(t, []int{1, 2, 0}, schedule.sortRows())
}

func FuzzReadTrace(f *testing.F) {
	f.Add(cleanTrace)
	f.Add("title\r\nAmount;To;From;Time us\r\n\"1,0\";2;3;4\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if schedule, err := ReadTrace(strings.NewReader(text), 5); err == nil {
			require.NoError(t, schedule.validate(5))
		}
	})
}
