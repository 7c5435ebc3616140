package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/tomlconfig"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/protocol"
)

// Config is a validator's configuration file. deploy/config.toml describes each key.
type Config struct {
	GenesisFile           string `toml:"genesis_file"`
	GenesisStateDirectory string `toml:"genesis_state_directory,omitempty"`
	KeyFile               string `toml:"key_file"`
	// Owner is protocol.ValidatorInfo.Owner for the validator's join.
	Owner                *protocol.Address `toml:"owner,omitempty"`
	EpochMarkerDirectory string            `toml:"epoch_marker_directory,omitempty"`
	DataDirectory        string            `toml:"data_directory"`
	MaxArchiveMiB        uint32            `toml:"max_archive_mib,omitempty"`
	CPUTimeFile          string            `toml:"cpu_time_file,omitempty"`
	LimitsFile           string            `toml:"limits_file,omitempty"`
	PeerListenAddress    string            `toml:"peer_listen_address,omitempty"`
	APIListenAddress     string            `toml:"api_listen_address,omitempty"`
	TLSCertificateFile   string            `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile           string            `toml:"tls_key_file,omitempty"`
	APIRateLimit         *uint32           `toml:"api_rate_limit,omitempty"`
	TrustedProxies       []netip.Prefix    `toml:"trusted_proxies,omitempty"`
	AdminListenAddress   string            `toml:"admin_listen_address,omitempty"`
	PeerAddress          *string           `toml:"peer_address,omitempty"`
	APIURL               *string           `toml:"api_url,omitempty"`
	BootstrapURLs        []string          `toml:"bootstrap_urls,omitempty"`
	LogFile              string            `toml:"log_file,omitempty"`
	LogLevel             string            `toml:"log_level,omitempty"`
}

// ReadConfig reads and validates a configuration file. Relative paths in it are resolved against
// the file's directory.
func ReadConfig(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config, err := parseConfig(data, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

// WriteFile writes the configuration in the format that ReadConfig reads.
func (c *Config) WriteFile(path string) error {
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return storage.WritePlainFile(path, data)
}

func parseConfig(data []byte, directory string) (*Config, error) {
	var config Config
	if err := tomlconfig.Decode(data, &config); err != nil {
		return nil, err
	}
	_, levelErr := config.parseLogLevel()
	if err := errors.Join(config.resolvePaths(directory), config.ValidateAddresses(), levelErr); err != nil {
		return nil, err
	}
	return &config, nil
}

func (c *Config) resolvePaths(directory string) error {
	for _, field := range []struct {
		key        string
		path       *string
		isRequired bool
	}{
		{"genesis_file", &c.GenesisFile, true},
		{"genesis_state_directory", &c.GenesisStateDirectory, false},
		{"key_file", &c.KeyFile, true},
		{"epoch_marker_directory", &c.EpochMarkerDirectory, false},
		{"data_directory", &c.DataDirectory, true},
		{"cpu_time_file", &c.CPUTimeFile, false},
		{"tls_certificate_file", &c.TLSCertificateFile, false},
		{"tls_key_file", &c.TLSKeyFile, false},
		{"log_file", &c.LogFile, false},
		{"limits_file", &c.LimitsFile, false},
	} {
		if *field.path == "" && field.isRequired {
			return fmt.Errorf("%s is required", field.key)
		}
		if *field.path != "" && !filepath.IsAbs(*field.path) {
			*field.path = filepath.Join(directory, *field.path)
		}
	}
	return nil
}

// GetAddresses returns the addresses to publish.
func (c *Config) GetAddresses() validator.Addresses {
	return validator.Addresses{PeerAddress: c.PeerAddress, APIURL: c.APIURL}
}

// NewClient returns a client that contacts only the bootstrap nodes of the network. maxAge is client.Options.MaxAge.
func (c *Config) NewClient(genesis *protocol.Genesis, maxAge time.Duration) (*client.Client, error) {
	ledgerClient, err := client.New(client.Options{Genesis: genesis, URLs: c.BootstrapURLs, DisableDirect: true, MaxAge: maxAge})
	if err != nil {
		return nil, fmt.Errorf("bootstrap_urls: %w", err)
	}
	return ledgerClient, nil
}

// listBootstrapURLs returns bootstrap_urls, or else the API URLs in genesis.
func (c *Config) listBootstrapURLs(genesis *protocol.Genesis) (urls []string) {
	if len(c.BootstrapURLs) > 0 {
		return c.BootstrapURLs
	}
	for _, info := range genesis.Validators {
		if info.APIURL != "" {
			urls = append(urls, info.APIURL)
		}
	}
	return urls
}

// CheckPeerAddress requires a peer listener exactly if the validator publishes an address.
func (c *Config) CheckPeerAddress(address string) error {
	if (address == "") != (c.PeerListenAddress == "") {
		return fmt.Errorf("peer_listen_address is %q and the published peer address is %q: expected both or neither to be empty",
			c.PeerListenAddress, address)
	}
	return nil
}

// ValidateAddresses checks the addresses on which the validator listens, and those that it publishes.
func (c *Config) ValidateAddresses() error {
	published := c.GetAddresses().ApplyTo(protocol.ValidatorInfo{})
	if err := published.CheckAddresses(); err != nil {
		return err
	}
	if err := c.CheckPeerAddress(published.PeerAddress); c.PeerAddress != nil && err != nil {
		return err
	}
	for _, field := range []struct {
		key, address   string
		isLoopbackOnly bool
	}{
		{"peer_listen_address", c.PeerListenAddress, false},
		{"api_listen_address", c.APIListenAddress, false},
		{"admin_listen_address", c.AdminListenAddress, true},
	} {
		if field.address == "" {
			continue
		}
		hostName, port, _ := net.SplitHostPort(field.address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("%s is %q, expected host:port with a port up to 65535", field.key, field.address)
		}
		if field.isLoopbackOnly && !IsLoopback(hostName) {
			return fmt.Errorf("%s is %q, expected a loopback address", field.key, field.address)
		}
	}
	return nil
}

func (c *Config) parseLogLevel() (level slog.Level, err error) {
	if c.LogLevel != "" && level.UnmarshalText([]byte(c.LogLevel)) != nil {
		err = fmt.Errorf("log_level is %q, expected debug, info, warn or error", c.LogLevel)
	}
	return level, err
}

// IsLoopback reports whether hostName is localhost or a loopback IP address.
func IsLoopback(hostName string) bool {
	return strings.EqualFold(hostName, "localhost") || net.ParseIP(hostName).IsLoopback()
}
