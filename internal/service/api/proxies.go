package api

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// TrustProxies makes the limits of next count a request from one of proxies against the proxy's caller: the last
// address of X-Forwarded-For, which is the one that the proxy has added.
func TrustProxies(next http.Handler, proxies []netip.Prefix) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := netip.ParseAddrPort(request.RemoteAddr) // No prefix contains the zero value.
		if slices.ContainsFunc(proxies, func(prefix netip.Prefix) bool { return prefix.Contains(peer.Addr().Unmap()) }) {
			callers := strings.Join(request.Header.Values("X-Forwarded-For"), ",")
			if caller, err := netip.ParseAddr(strings.TrimSpace(callers[strings.LastIndex(callers, ",")+1:])); err == nil {
				request = new(*request)
				request.RemoteAddr = netip.AddrPortFrom(caller, 0).String()
			}
		}
		next.ServeHTTP(writer, request)
	})
}
