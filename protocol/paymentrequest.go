package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const paymentRequestScheme = "salvora"

// paymentRequestPattern matches the scheme, the payee and the query. The TypeScript client has the same pattern, because
// the URL parsers of the two languages repair and refuse different inputs.
var paymentRequestPattern = regexp.MustCompile(`^([A-Za-z]+):([0-9A-Za-z]+)\?([^#\p{Cc}]*)$`)

// PaymentRequest is what a payee asks for in a link or a QR code. docs/wallets.md specifies its URI.
type PaymentRequest struct {
	Network NetworkID
	Payment
	// Reference is at most MaxReferenceSize bytes of UTF-8.
	Reference string
}

// String returns the URI.
func (r PaymentRequest) String() string {
	query := url.Values{"amount": {fmt.Sprint(r.Amount)}, "network": {r.Network.String()}}
	if r.Reference != "" {
		query.Set("reference", r.Reference)
	}
	return paymentRequestScheme + ":" + r.Payee.String() + "?" + query.Encode()
}

// Validate returns an error unless a transfer on network can pay the request.
func (r PaymentRequest) Validate(network NetworkID) error {
	if !utf8.ValidString(r.Reference) {
		return errors.New("reference is not valid UTF-8")
	}
	transfer := Transfer{Network: r.Network, Reference: []byte(r.Reference), Payments: []Payment{r.Payment}}
	return transfer.Validate(network)
}

// ParsePaymentRequest refuses an unknown or repeated parameter, whose meaning a payer would have to guess. The caller must
// compare the network.
func ParsePaymentRequest(uri string) (request PaymentRequest, err error) {
	parts := paymentRequestPattern.FindStringSubmatch(strings.TrimSpace(uri))
	if parts == nil || !strings.EqualFold(parts[1], paymentRequestScheme) || !utf8.ValidString(uri) {
		return request, fmt.Errorf("%.20q does not start a URI of the form %s:ADDRESS?PARAMETERS without a fragment or a control character", uri, paymentRequestScheme)
	}
	values := map[string]string{}
	for parameter := range strings.FieldsFuncSeq(parts[3], func(character rune) bool { return character == '&' }) {
		name, value, _ := strings.Cut(parameter, "=")
		if _, isRepeated := values[name]; isRepeated || name != "amount" && name != "network" && name != "reference" {
			return request, fmt.Errorf("the parameter %.40q is unknown or repeated", name)
		}
		if values[name], err = url.QueryUnescape(value); err != nil {
			return request, fmt.Errorf("the parameter %q: %w", name, err)
		}
		if name != "reference" && strings.ContainsFunc(values[name], unicode.IsSpace) {
			return request, fmt.Errorf("the parameter %q is %.40q, expected no white space", name, values[name])
		}
	}
	var payeeErr, amountErr error
	request.Reference = values["reference"]
	request.Payee, payeeErr = ParseAddress(parts[2])
	request.Amount, amountErr = ParseAmount(values["amount"])
	if err := cmp.Or(payeeErr, amountErr, request.Network.UnmarshalText([]byte(values["network"]))); err != nil {
		return PaymentRequest{}, err
	}
	return request, request.Validate(request.Network)
}
