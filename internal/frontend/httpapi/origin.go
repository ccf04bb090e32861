package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// checkSameOrigin refuses the requests that a foreign web page can make a browser
// send. Host stops DNS rebinding; Origin and Sec-Fetch-Site stop cross-origin
// scripts and forms. A link to the dashboard still works.
func checkSameOrigin(request *http.Request, allowedHosts []string) error {
	localAddress, ok := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if ok && localAddress.IP.IsLoopback() && !isAllowedHost(request.Host, allowedHosts) {
		return apierror.New(apierror.PermissionDenied,
			"Host is %.100q; a loopback node without tokens expects localhost or an IP address", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host == "" || !strings.EqualFold(parsed.Host, request.Host) {
			return apierror.New(apierror.PermissionDenied,
				"Origin is %.100q; a node without tokens expects its own origin, %.100q", origin, request.Host)
		}
	}
	if site := request.Header.Get("Sec-Fetch-Site"); (site == "cross-site" || site == "same-site") && request.URL.Path != "/" {
		return apierror.New(apierror.PermissionDenied,
			"Sec-Fetch-Site is %s; a node without tokens expects same-origin or none", site)
	}
	return nil
}

func isAllowedHost(hostAndPort string, allowedHosts []string) bool {
	host := strings.TrimSuffix((&url.URL{Host: hostAndPort}).Hostname(), ".")
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return true
	}
	return slices.ContainsFunc(allowedHosts, func(allowed string) bool { return strings.EqualFold(allowed, host) })
}
