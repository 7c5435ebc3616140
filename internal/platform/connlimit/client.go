package connlimit

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
)

// clientPrefixBits is the part of an IPv6 address that one subscriber usually holds.
const clientPrefixBits = 64

// IdentifyClient returns the IPv4 address or IPv6 prefix of remoteAddress, which has a port.
func IdentifyClient(remoteAddress string) string {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return remoteAddress
	}
	address := parsed.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), clientPrefixBits)).Masked().String()
}

// GetClientPath returns the keys of the provider, the site and the client of remoteAddress, as the owner in a
// bounded.Quota: the prefixes /16, /24 and /32 of IPv4, or /32, /48 and /64 of IPv6. Addresses of one site are cheap, so
// they must not take the shares of other sites.
func GetClientPath(remoteAddress string) []uint64 {
	const ipv4Tag = 1 << 32 // Above the key of any IPv6 provider.
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return []uint64{0, 0, uint64(crc32.ChecksumIEEE([]byte(remoteAddress)))}
	}
	address := parsed.Addr().Unmap()
	if address.Is4() {
		bits := uint64(binary.BigEndian.Uint32(address.AsSlice()))
		return []uint64{ipv4Tag | bits>>16, bits >> 8, bits}
	}
	bits := binary.BigEndian.Uint64(address.AsSlice())
	return []uint64{bits >> 32, bits >> 16, bits}
}
