package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode/utf8"
)

const paymentRequestScheme = "salvora"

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
	parsed, err := url.Parse(strings.TrimSpace(uri))
	if err != nil || parsed.Scheme != paymentRequestScheme || parsed.Fragment != "" {
		return request, fmt.Errorf("%.20q does not start a %q URI without a fragment", uri, paymentRequestScheme+":")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return request, err
	}
	for name, values := range query {
		if len(values) > 1 || name != "amount" && name != "network" && name != "reference" {
			return request, fmt.Errorf("the parameter %q is unknown or repeated", name)
		}
	}
	var payeeErr, amountErr error
	request.Reference = query.Get("reference")
	request.Payee, payeeErr = ParseAddress(parsed.Opaque)
	request.Amount, amountErr = ParseAmount(query.Get("amount"))
	if err := cmp.Or(payeeErr, amountErr, request.Network.UnmarshalText([]byte(query.Get("network")))); err != nil {
		return PaymentRequest{}, err
	}
	return request, request.Validate(request.Network)
}
