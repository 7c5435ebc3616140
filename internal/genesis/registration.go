package genesis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"strconv"

	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/protocol"
)

// ReadRegistrations reads and checks one validator's public registration from each JSON file.
func ReadRegistrations(paths []string) ([]protocol.ValidatorInfo, error) {
	validators := make([]protocol.ValidatorInfo, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
			decoder.DisallowUnknownFields()
			err = decoder.Decode(&validators[index])
		}
		if err == nil {
			err = CheckRegistration(&validators[index])
		}
		if err != nil {
			return nil, fmt.Errorf("registration %s: %w", path, err)
		}
	}
	return validators, nil
}

// CheckRegistration checks the syntax of info's addresses, and its proof of possession (S2).
func CheckRegistration(info *protocol.ValidatorInfo) error {
	host, portText, _ := net.SplitHostPort(info.PeerAddress)
	if port, err := strconv.ParseUint(portText, 10, 16); info.PeerAddress != "" && (err != nil || port == 0 || host == "") {
		return fmt.Errorf("peer address is %q, expected host:port", info.PeerAddress)
	}
	if apiURL, err := url.Parse(info.APIURL); info.APIURL != "" && (err != nil || apiURL.Host == "" || apiURL.Scheme != "http" && apiURL.Scheme != "https") {
		return fmt.Errorf("API URL is %q, expected an http or https URL", info.APIURL)
	}
	return crypto.VerifyPossession(info.VotingKey, info.Possession)
}
